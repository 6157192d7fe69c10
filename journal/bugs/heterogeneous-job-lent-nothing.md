# With no adapter, a heterogeneous job was lent nothing

**Found** by a model tester, on real Slurm. With every adapter dead in a booked event, the job ended as `TIMEOUT` at step 1,670 of 2,200, while six plain jobs were lent time.

**Cause.** The prolog sent `TimeLimit=+N`, which scontrol refuses for an id such as `1+0`.

**Fix.** It reads the job's limit, and sends the whole new one. In the tester's run the limit then rose from 4 to 12 minutes. Sites must install the script again.

**Test.** `test_so_is_each_component_of_a_heterogeneous_job`, on real Slurm.
