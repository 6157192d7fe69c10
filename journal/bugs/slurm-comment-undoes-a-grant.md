# A comment took a Slurm job out of a booking, just after its grant or after a visitor

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** A job that was granted as one that can be frozen set its own comment to `pause=never` in its first line. Another's
comment rightly waited for a booking, until a job of six seconds had shared its node. Both bookings were missed.

**Cause.** The adapter kept an old registration, and not the terms behind it. So a job that had none yet, or had to be registered anew for
any other reason, was read afresh.

**Fix.** For each job that reaches a hold, the rules give the most that it has allowed since: by its grant, its registration or its comment.
Registrations are worked out from that, so the special case for keeping one is gone.

**Test.** `tests/adapters/slurm/test_registry.py`: `test_nor_does_it_once_another_job_has_come_and_gone`, and the one after it.

**Cost.** None measured. A restarted adapter has only the registration to go by, so it misses a change made between a grant and that, or
while a job that may not be paused shares the node.

**Tried.** A note in `AdminComment` would outlast that too, for one more call to Slurm for every job at every booking.
