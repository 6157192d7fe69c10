# In an upgrade, a failover to 0.4.0 deepened a window that was already open

**Found** by a tester's record check, on real daemons of both releases. A drop was booked under 0.4.0, and the load then fell. An upgraded controller led through the start, and held
the stated target. After a failover, a 0.4.0 leader owed 16 kW less from the window's opening, and the event read `missed`.

**Cause.** 0.4.0 sets a booked drop's fall at its start, and does so whenever it finds none in the log. This release fixes a target at acceptance, so it logged nothing.

**Fix.** While an older format is in use, the leader logs a fall of nothing for each open event that has none. That also covers an amendment that moves a start, which clears it.

**Test.** `test_a_booking_of_0_4_0_is_fixed_in_the_log_so_that_no_older_leader_deepens_it`.
