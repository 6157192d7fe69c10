# A restore deleted the newest checkpoint for an older one with a single copy

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** A store that had been down since the backup came back, and another was late. The job had saved at step 183, and went on
from step 17.

**Cause.** Salvage called the log's own checkpoint safe with any number of copies, and a later one only with two in sight.

**Fix.** The newest whole attempt wins. It is passed over only if it has a single copy while every store answers and an older one has both:
then it was an upload cut short.

An emptied store, or an older checkpoint that is kept on purpose, spoils that proof, so the newest wins then too.

**Test.** `test_a_checkpoint_with_a_copy_on_a_late_store_wins_over_the_backups`.

**Cost.** With a store silent, an attempt that was never acknowledged may be logged with one copy, until it is repaired.
