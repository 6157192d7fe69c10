# Preemption by suspension pushes Slurm jobs into a booking

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** With `PreemptMode=SUSPEND,GANG`, a short urgent job needed no grant. Its victims' clocks stopped, and they ran through
the window: 20 kW against 12.

**Cause.** A hold looks only at the starting job's own limit.

**Fix.** Open.

**Test.** `tests/known/test_slurm_suspension.py`.

**Cost.** None.

**Tried.** Reasoned, not built: suspensions can follow each other without bound, so the only sure hold begins at the booking, and counts
every job that can be suspended as having no limit. A booking weeks away would then keep out two-minute jobs. Keeping the victims suspended
through the window would cost less, and is the next thing to try.
