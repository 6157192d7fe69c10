# A granted preemption made an event cap a job in its grace time

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** With `GraceTime=120`, six of the victim's eight servers were held at their lowest cap while its fixed time ran out.

**Cause.** The gate counted victims as jobs that can be capped, and the adapter then registered them as `full_speed`.

**Fix.** While a hold is in force, a job is kept off the nodes of victims that have a grace time. Holds begin earlier by the longest one,
which also covers a short job that needs no grant.

**Test.** `test_no_job_preempts_one_whose_grace_time_would_run_into_an_event`.

**Cost.** Such a job waits for the event, even a shallow one that could have borne the victim.

**Tried.** Asking for the victims at full draw would refuse less, but needs a second time in the request: a victim's full speed ends long
before its preemptor does.
