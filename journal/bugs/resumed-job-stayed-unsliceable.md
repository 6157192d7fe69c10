# A job that was resumed before an event stayed `never`

**Found by.** A model tester, on real daemons.

**How it showed.** The site drew 40 kW against 30.9.

**Cause.** Near an event every registration was kept, so as to thaw nothing.

**Fix.** One that says `never` has nothing to thaw, and is not kept.

**Still open.** That was not enough: on real Slurm the jobs were registered as `slice` a second after their resume, and the event was missed as before.
A new registration has no measured stop, and the leader measures none within 45 s of an event. A whole fix keeps the registration through the suspension.
For that, every thaw must first learn to leave alone the processes that Slurm has stopped.

**Test.** `test_a_job_that_is_resumed_under_a_hold_can_be_sliced_again`.

**Cost.** None is known.
