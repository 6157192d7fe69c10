# A reading from before a cap was taken as proof of it

**Found by.** An independent model tester of the servers.

**How it showed.** A BMC hung just as the lease ended, with the job in a low phase. The server then ran at 1,400 W with no lease and no cap,
and was paused after 38 s for a stated 7.75.

**Cause.** A command that is still under way counted as taken, and a reading may be five samples old. So the first check passed, and the
next look at the device came 30 s later.

**Fix.** A new cap that is repeated after a second, and has still had no answer, is an error. The first check repeats it, at the rated time,
and now counts that error at once.

**Test.** `test_a_low_reading_from_before_a_cap_that_hangs_proves_nothing`.

**Cost.** A device that answers later than its rated time makes its server offer nothing for one check.

**Tried.** Failing every command that has waited a second would keep a slow BMC that works stuck for good, since each check queues another.

**Undone.** It made [healthy servers with a slow BMC read `stuck`](slow-bmc-reads-stuck.md), so it was fixed again.

**Second fix.** A late answer counts for nothing at the checks. Beside them runs one timer: a lower cap that the device has still not accepted
when the third check is due makes the server stuck. A slow BMC that answers within 7.5 s sees the same commands and counts as before.
`tests/daemons/test_every_fault.py` has this fault at every call, beside each fault of the disk.
