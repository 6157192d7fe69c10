# With no adapter or no leader, the prolog let jobs into a window

**Found by.** A model's reading of the manual, which called it a limit.

**How it showed.** On real Slurm, a job that named a hold started after 30 s with no grant.

**Cause.** The prolog gave up waiting for a note, whatever was held.

**Fix.** Unless an adapter has lately reached a leader, it gives up only for a job that could meet no hold on its nodes.

**Test.** `test_with_no_adapter_the_prolog_stops_only_a_job_that_could_meet_a_hold`.

**Cost.** Such a job waits, or is requeued, until an adapter is back or the hold is over.
