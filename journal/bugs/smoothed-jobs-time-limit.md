# A smoothed job's time limit never ran out

**Found** by a model's reading of the manual. A limit stands still under any cap, and smoothing's cap has no end.

**Fix.** While only smoothing holds a job back, its limit runs down at a speed that the job surely has. That is the square of the cap's share of the server's peak, both above idle.
[Measured GPUs](../deep-caps.md) have exponents of up to 1.08. The leader's learned curve was not used, since a curve that is wrong would kill a job that had time left.

**Cost.** Such a job can run several times as long as its limit, and is logged every 2 s. No booking counts on its limit, as before.

**Test.** `test_a_smoothed_jobs_time_limit_runs_out_but_not_before_it_has_had_its_time`.
