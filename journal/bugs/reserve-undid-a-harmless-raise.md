# A reserve undid a raise that could only help it

**Found by.** A model tester, on real daemons.

**How it showed.** An administrator's raise of a sliceable job's limit was put back.

**Cause.** The leader could be asked only about new jobs. So the raise was asked for as a second job, which could not be sliced and spoiled another.

**Fix.** `ReserveStart` has `names` and `running`. The leader moves the end of what is on those servers, and changes nothing else. See [named-grants](../named-grants.md).

**Test.** `tests/control/jobs/test_whole_grants.py`.

**Cost.** Two fields of format 6. While format 5 is in use, the old question is asked.
