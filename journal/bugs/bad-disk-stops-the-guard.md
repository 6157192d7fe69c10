# A read-only or hung state disk stopped the guard before it capped

**Found by.** An independent model tester of the servers.

**How it showed.** 1,400 W with no lease for as long as it was watched, counted as 930.

**Cause.** The guard opened the job's folder, read its assignment and recorded the limits before its cap, all on its only thread.

**Fix.** [Failing safe](../failing-safe.md): all of that runs on threads for which the cap waits a second at most. The agent also caps
before it opens or pauses anything.

**Test.** `tests/daemons/test_guard_disk.py`.

**Cost.** None measured.
