# A requeued Slurm job kept the adapter's exclusions

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** A granted job lost its node, and waited for ever beside seven idle ones.

**Cause.** The note of its own exclusions was deleted at its start. Slurm refuses to change the list of a running job, so nothing was put
back.

**Fix.** The note stays while the job runs, and the list is restored when the job is seen waiting. With no hold on, the queue is still read
every 15 s. The running job's note names no reservation, or it would be sent back into one that a loan has taken it out of.

**Test.** `test_a_granted_job_that_is_requeued_has_its_own_exclusions_again`.

**Cost.** A word stays in `AdminComment`, and an idle adapter reads the queue four times a minute.
