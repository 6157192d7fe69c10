# A firing or a standing limit depended on loans that came only once it had begun

**Found by.** A model's reading of the manual, which called these limits.

**How it showed.** With every adapter dead, nobody lent time for a firing, so Slurm killed a slowed job or step at its limit, and Kubernetes a Job at its deadline. With a live Kubernetes adapter, one refused loan thawed a Job that the reserve counted on.

**Cause.** Both adapters prepared only for accepted events.

**Fix.** They now prepare for the periods of reserves and standing limits too. A Kubernetes Job is lent those at once, and a Slurm step's limit is lifted. The prolog's script lends a Slurm job the part of them that passed unwatched.
That loan is for time that may not have been lost, so it stops short of the next event or period. Otherwise a dead adapter alone could break a booking that counts on the job's end.

**Test.** `test_a_job_is_lent_ahead_for_a_reserve_and_stays_sliced_if_its_loans_then_fail` and `test_so_does_one_that_a_reserve_could_slow`. On real Slurm, `test_it_is_also_lent_the_time_in_which_a_reserve_may_have_slowed_it` and `test_a_loan_for_a_reserve_that_may_have_fired_carries_no_job_into_a_booking`.

**Cost.** Under a standing reserve, a hung Kubernetes Job is ended after five times its deadline. With every adapter dead, no Slurm job times out while a reserve stands, unless another booking is near.
