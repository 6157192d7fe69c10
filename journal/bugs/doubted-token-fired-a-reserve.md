# A revoked token fired a reserve just after a restore

**Found by** a model tester, on real daemons whose stores were a few seconds late.

**Cause.** Any controller takes a call by itself, and that path skipped the leader's check of tokens in doubt.

**Fix.** A call is `unavailable` for as long as the log lists any token as in doubt.

**Cost.** For up to 5 s after a restore, no call fires a reserve. The frequency still does.

**Left open.** A log that was restored in format 5 has no such list, so its calls are not held back.

**Test.** `tests/control/jobs/test_restored_promises.py::test_a_token_in_doubt_fires_no_reserve`.
