# A booked drop was credited with watts that no meter showed

**Found by.** the simulator

**How it showed.** Seeds 47103444, 2003542 and 1002008 read `kept` while short of the drop, and 2006698 missed its mean.

**Cause.** The fall in load was cut by a guess at what self-capped servers withheld.

**Fix.** The guess is gone: a drop is owed from the metered load, and admission leaves room for the worst 5% to cap themselves. An answer
takes its fall and its floor from one moment (47103866, 2003587). A job that crashed and came back in another hall is a fall, and no longer
counts as moved for the event (63752).

**Test.** Those stored plans, and `test_a_whole_offer_is_delivered_though_servers_cap_themselves_before_its_start`.

**Cost.** A booked offer is smaller by what 5% of servers lose at their safe caps. More lapses than that before a start can now sink the
drop.

**Tried.** The whole room from any notice at all made a preview at 1 s of notice differ from a request at 1.6 s (904532). It now grows with
the part of the baseline that is still to come.
