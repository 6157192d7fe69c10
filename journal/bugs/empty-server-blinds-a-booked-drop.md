# One empty server kept a booked drop from following the meter

**Found by.** an independent model tester of the core

**How it showed.** Jobs went on to a light phase 30 s before a drop's start. It delivered 8.9 of 14 kW, was reported as 172%, and read
`kept`.

**Cause.** Two minutes before a deadline, empty servers are switched off to spare the jobs. That counts as acting for the event, and no
later second of the scope is free for a baseline.

**Fix.** Empty servers, and parks that only save throughput, are no reason to begin acting for a drop that still follows the load. They wait until its fall is logged.

**Test.** `test_an_empty_server_does_not_keep_a_booked_drop_from_following_the_meter` in `tests/control/power/test_booked_drops.py`.

**Cost.** Jobs give those servers' idle power for the first seconds of the window, and such parks are made inside it, a few at a time.

**Tried.** Putting off moves too would end the moves ahead of every hall's booked drop, and still leave the parking that a promise
needs. Those cases are open: `tests/known/test_booked_drop_outlives_its_load.py`. They need the draw of the jobs that stay to be followed
while a scope is held.
