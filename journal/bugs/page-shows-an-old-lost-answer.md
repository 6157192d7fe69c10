# The page warned of an old lost answer, and not of the new one

**Found by.** An independent model tester of the page, in Chromium.

**How it showed.** After going between two controllers, the notice named a dismissed submission, which invited a second event.

**Cause.** A controller's stored record always beat the one in the link.

**Fix.** The later one counts.

**Test.** `tests/web/test_forms.py`, `test_the_notice_is_of_the_last_lost_answer_whichever_controller_lost_it`.

**Cost.** None measured.
