# A relay that alone had lost the leader shed for a cancelled event

**Found by.** a tester, on real daemons

**How it showed.** One relay was cut off from the controllers, and a booking was then cancelled. The site was still halved for its whole window. Cancelled or not, a `full_speed` job was capped.

**Cause.** The relay ran its timer for the booking, and agents obeyed any order that lowers, though their other relay was renewing their leases.

**Fix.** An agent ignores a timer's order if its lease outlasts the one that this relay can give by over half a second. With every controller dead both relays give the same lease, so the order
is obeyed at once. Timers also skip servers that the ladder marks as at full speed.

**Test.** `test_a_relay_that_alone_has_lost_the_leader_sheds_nothing_for_a_booking` and the one after it, in `tests/control/events/test_reserves.py`.

**Not chosen.** To ignore timers whenever a lease was renewed lately. An agent's news is up to two renewals old, so that would delay them just when the leader has died.

**A second case.** A relay that was cut off while its timer's window was open lowered the servers that had not yet heard from their other relay: in 6 of the 8 runs of `tests/control/events/test_timers.py`.
Now an agent asks its other relay at once, and obeys when that answers with no newer lease, gives the same order, or has said nothing for 0.1 s. With no leader this costs one round trip, or 0.1 s if a relay is dead too.
