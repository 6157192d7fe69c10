# The page said five things that were no longer, or not yet, true

**Found by.** An independent model tester of the page. Each was seen once.

**How it showed.** Submit stayed enabled for ever after a lost answer. "Shedding to a deeper target" showed minutes before any shedding. A
green "Amended" outlasted a cancellation from elsewhere. One event read as "2 events at risk". Yesterday's events had no date.

**Cause.** The preview's timer was tied to a round that the lost answer ended. Status does not say when shedding for a later target begins.
An outcome was never looked at again. Risks were counted, and not events. Rows were rebuilt only when their data changed.

**Fix.** A lost answer starts a new timer. The banner says that a deeper target is to come. The word of an amendment goes when its event
ends or is amended again. Events are counted by id. The last went with [the lost clicks](page-loses-clicks.md).

**Test.** The last two tests of `tests/web/test_forms.py` and of `test_banner.py`, and
`test_power_is_judged_by_the_target_that_is_owed_now`.

**Cost.** None measured.
