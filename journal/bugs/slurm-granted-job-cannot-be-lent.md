# A granted job whose limit Slurm would not raise ran at full speed

**Found by.** A model's reading of the manual, which called it a limit.

**How it showed.** Against a stand-in for Slurm, a job that was granted as sliceable started, and could not be slowed.

**Cause.** A raise was first tried after the job had been let go.

**Fix.** It is tried while the prolog holds the job. If Slurm refuses, the job needs a grant at full speed.

**Test.** `test_a_granted_job_whose_limit_slurm_will_not_raise_is_asked_for_at_full_speed`.

**Cost.** Two more requests for each start that could meet an event.
