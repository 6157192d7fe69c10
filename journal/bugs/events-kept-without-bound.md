# Accepted events were never dropped

**Found by.** a model's reading of the manual

**How it showed.** Every event, firing and hold of a fleet stayed in every snapshot.

**Cause.** Nothing removed them.

**Fix.** A site and a fleet [forget those that are over 13 months old](../thirteen-months.md), beyond the newest 20,000.

**Test.** The tests of an old firing and of a fleet in `tests/ledger/test_thirteen_months.py`.

**Cost.** An id that has been forgotten can be used again.

**What is left.** Inside the 13 months, only the API's rate limit bounds plain events. To refuse the grid's event for want of room seemed worse.
