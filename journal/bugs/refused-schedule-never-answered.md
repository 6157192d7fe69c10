# A full record of schedules never answered a refusal

**Found by.** a model tester, on real daemons

**How it showed.** After 25,000 intervals of finished schedules, one that had to be refused got 503 on every try.

**Cause.** Refusals were forgotten first, so the entry that stored the answer also removed it.

**Fix.** Schedules that never ran have a count of their own, and the one that has just been answered always stays.

**Test.** `test_a_full_record_of_schedules_keeps_what_ran_and_still_keeps_a_refusal` in `tests/ledger/test_thirteen_months.py`.

**Cost.** Up to 25,000 more lines of answers in the ledger.
