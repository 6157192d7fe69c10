# A failover in an event made slow caps count as rated again

**Found by.** An independent model tester of the leader, on real daemons

**How it showed.** The offer for 4 s fell from 10.9 kW to 3.6 once caps were seen to take 5 s, and went back to 10.9 after the leader was
killed in the window, in 2 runs of 4.

**Cause.** Leases lapsed in the failover, and the servers capped themselves. The new leader timed those falls from when it heard of them, so
they looked quick. It had no other samples, and six were enough to replace the finding.

**Fix.** A fall is timed only if this leader ordered it, of a server that was answering, and has itself watched the cap rest before it. An
inherited finding that caps are slow stands for a full set of samples, so a quarter of 64 new ones are needed to overturn it.

**Test.** `test_leases_that_lapse_in_a_failover_do_not_make_slow_caps_look_quick` in `tests/control/metering/test_cap_speeds.py`.

**Cost.** A leader learns nothing from an event in its first 15 s.

**Tried.** Killing the leader alone never showed it in the simulator: the election is over before a lease lapses. For the first event of
all, I thought of timing the raises that follow a launch. A gang that swings or loads slowly would then lower every short offer for good, on
no evidence of a fall, so that stays open.
