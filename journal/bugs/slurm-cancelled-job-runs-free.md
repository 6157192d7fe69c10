# A Slurm job that was cancelled in a window ran freely until it was killed

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** Three of four sliced jobs were cancelled in a deep event, and ignored SIGTERM. They ran unsliced for Slurm's `KillWait`,
30 s, and the event was missed.

**Cause.** The adapter did not read the state `COMPLETING`, so it took such a job for gone, and let go of it.

**Fix.** In an event a job keeps its registration on each node on which it is still completing. One that was preempted does not, since it
needs that time to save, and the start that preempts it was granted as one that can only be capped.

**Test.** `test_a_job_that_is_cancelled_in_an_event_can_be_slowed_until_it_has_gone`, which is expected to fail.

**Cost.** One more `squeue` in each pass of an event. A frozen job that is cancelled in an event gets next to no time for its handler, as
the manual always said. A job that is cancelled just before an event's hold still winds up freely.

**Undone.** A reviewer saw a frozen job that was requeued killed without its save, which it had made before, though the event had room to
freeze another. Lost work is the worse bug, so this one is open, in `tests/known/test_slurm_surprises.py`. Holding only sliced jobs that were
cancelled for good was written and dropped: a handler that needs most of `KillWait` would still be cut short. Registering the job anew, with the
greatest weight, would let the leader hold it only if nothing else would do. That was not tried.
