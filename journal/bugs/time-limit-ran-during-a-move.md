# A job was killed for its time limit while it was held for a move

**Found** by a model tester, on real daemons. A job had worked for 15 s of its 40. A drain held it for an upload of 50 s, and it failed with no checkpoint.

**Cause.** A held rank reports that it is saving until its upload ends, and saving counted as running freely.

**Fix.** The limit stands still while a job that is leaving saves, and until a hold that was called off is lifted. A routine save still counts, since the job works on during its upload.

**Cost.** A job that is slow to reach its safe point is given that time too.

**Test.** `test_the_limit_stands_still_while_the_job_is_held_for_a_move`.
