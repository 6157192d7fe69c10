# With every adapter dead, Slurm killed slowed jobs at their limits

**Found by.** A model's reading of the manual, which called it a limit.

**How it showed.** A test asserted it: a job was killed 5 minutes into a booked event of 30.

**Cause.** Only a live adapter lent time.

**Fix.** slurmctld runs the prolog's script at each job's limit, and that lends the accepted events which no adapter has watched. A step's limit is lifted as soon as an event could slow it. [The decision](../slurmctld-lends.md) says what stays open.

**Test.** `test_with_every_adapter_dead_slurmctld_has_a_job_lent_the_events_that_it_meets`, on real Slurm, and `test_a_step_that_a_booking_could_slow_outlasts_it_with_every_adapter_dead`.

**Cost.** One trigger for each job, and about five Slurm commands a minute for each job in its overtime.
