# An entry that failed was left half applied

**Found by** a model's reading of `replication/replica.py`. No entry is known to fail, so the tests plant a bug.

**How it showed.** A job whose entry failed at its audit line ran all the same, and snapshots kept the half. A `MemoryError` on one controller would have parted its ledger from the others in silence.
Writing the test showed one more thing: a restore or an override of such a log stopped at that entry, so the log could not be recovered at all.

**Fix.** An error that may be one machine's stops that controller. After any other, the ledger is built again from the snapshot and the log, without the entry. A restore does the same.
That alone would have been worse than the bug: the client gets no answer and asks again, and three failures make every leader stand by. So the change, and its call, are barred for 5 minutes.

To copy the ledger before each entry would be simpler, and would cost a whole snapshot for each.

**Cost.** Nothing until an entry fails. Then each controller pauses for as long as it takes to start. If two releases differ on whether an entry fails, their ledgers still part.

**Tests.** In `tests/control/test_leader_failures.py`, `test_an_entry_that_the_ledger_fails_on_half_way_*` and `test_a_log_with_an_entry_that_fails_can_still_be_restored`.
The first replaces a test which asserted that the half-submitted job ran.
