# A restore ran a job again once 20,000 more had ended

**Found by** a model's reading of [the first fix](restore-reruns-ended-jobs.md).

**How it showed.** With room for one end, three of four finished jobs ran again.

**Cause.** A store forgot its oldest ends.

**Fix.** It keeps their numbers as spans. Nearly all jobs end, so the spans are few. One mark for "forgotten up to here" was rejected, since it would fail jobs that had only waited long.

**Cost.** One entry of testimony for each span, and 20,000 at most. A span says no term, so any other word of the job outranks it.

**Test.** `tests/control/jobs/test_restored_promises.py::test_an_ended_job_does_not_run_again_however_many_have_ended_since`, and the last of `tests/shards/test_testimony.py`.
