# A controller that replayed its log could crash on a site change

**Found by.** the work on reserves, whose fix is carried over

**How it showed.** An `IndexError` while carrying baselines over.

**Cause.** Its readings named a job that had left a hall, and its ledger had not placed that job yet.

**Fix.** Such a job is passed over.

**Test.** `tests/control/metering/test_rescoping.py`.

**Cost.** None measured.
