# A gang that finished as it was told had one rank resumed alone

**Found** by a model tester, on real daemons. An order came while rank 0 wrote the result. Rank 1 was resumed from an old step, and waited for rank 0 without end.

**Cause.** Ranks in step finished together only if they had not been told.

**Fix.** If rank 0 is done, and the others have exited with 0 and saved nothing new, the job is done. If rank 0 has saved and others are done, it is resumed as before. In any other mixed case all go back. A gang whose rank 0 is done is not told.

**What failed.** The first fix took any rank's `done` for the gang's, as for a gang that is not told. A model tester had a worker finish while rank 0 obeyed and saved, with 100 steps of analysis left.
The job read `done` with no result. Two older tests had said as much, and had wrongly been changed to fit. They are as they were.

**Cost.** A gang that is told in its very last step, and saves that step, does its work since the last checkpoint again. That cannot be told from one with work left.

**Test.** `TestAGangInStep` in `tests/runner/test_costs_of_orders.py`.
