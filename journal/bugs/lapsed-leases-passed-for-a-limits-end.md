# Under a standing limit, an outage of the relays took the baseline down to the safe caps

**Found by** a model tester, on real daemons. A standing limit held 96 kW at 70, and both relays were dead for 14 s. The baseline fell to 53 kW, with a range that lacked the truth, and stayed there. Every drop was refused.

**Cause.** Once lapsed leases had the site under the limit, the governor took nothing, so the hall counted as free and those seconds went into its baseline. The limit then held it again, which froze that baseline. Events already counted such seconds as held.

**Fix.** While more servers are silent than the fault budget allows, a held hall with silent servers stays held if its load would reach a standing limit. A hall whose limit has become its ordinary state is left alone.

**Not chosen.** To hold a free hall too: every server is silent to a new leader, so each failover near a limit would have made a gap in the baseline.

**Cost.** None that we know of.

**Test.** `test_seconds_in_which_lapsed_leases_do_a_limits_work_are_in_no_baseline`, and the tester's script.
