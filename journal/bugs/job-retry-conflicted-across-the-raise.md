# The same submission got 200 before the format was raised, and 409 after

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** A job that may be sliced was submitted in format 2. Its repeat was a conflict, which invites a second job.

**Cause.** Format 2 stores `slice` as `never`, and the repeat was compared with that.

**Fix.** The ledger notes the last job of format 2. A repeat of such a job is compared as format 2 would have held it.

**Test.** `test_a_retry_gets_the_same_answer_after_the_raise`.

**Cost.** None measured.
