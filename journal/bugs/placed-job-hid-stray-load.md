# A server that was given a job counted as idle, though other load went on there

**Found by** the simulator's check of the bounds, which has excused it since. A server drew 145% of its bound until its job was launched.

**Cause.** Only a server with no job can be unregistered. Load that is too light to keep jobs off a server dropped out of its bound as a job was placed there.

**Fix.** A server that was unregistered when it was given a job counts at no less than its reading until that job runs. This is in the bound's level and not in `top_w`, from which the planner works out what a cap would take.

**Not chosen.** To count every waiting server at its reading needs no memory. But that reading often shows the last job, or a checkpoint that has just been fetched.

**Cost.** None on a site with no stray load.

**Left.** Load that begins under a waiting job, or that a new leader finds there, is in the scope's sum only as a learned error. So the simulator's excuse stays.

**Test.** `test_light_stray_load_stays_in_the_bound_of_a_server_that_is_given_a_job`, which was an expected failure.
