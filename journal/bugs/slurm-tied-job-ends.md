# A Slurm job that ended in an event thawed the jobs tied to it

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** Four pairs of jobs shared a node each. When one of each pair finished, the site drew 64 kW against a limit of 33.5 for 14
s.

**Cause.** The adapter let a registration go once any of its servers was empty, which thaws the rest. It asked for them again while the old
job was still stopping, and remembered the conflict for 15 s.

**Fix.** In an event a registration stays until its last job has ended. Emptied servers leave it by one log entry, `ServersFreed`, which
touches no other server. While format 3 is in use they stay in it, and no job is granted them. A conflict is tried again at the next pass.

**Test.** `tests/adapters/slurm/test_registry.py`, `tests/control/jobs/test_external_servers.py`.

**Cost.** A new entry, and `servers` in the finish request. In format 3 an emptied server stays idle until the event is over.

**Tried.** I considered letting the leader free servers that the adapter's report leaves out, which needs no new field. A report that is
older than the registration would then free a busy server.
