# OpenADR: an amendment stayed when the adapter died and the next was refused

- **Found by:** a reader of the code.
- **Showed:** The grid had optOut, and the log held half of its modification. An undo that was refused was also passed over in silence.
- **Cause:** What stood before was known only from memory.
- **Fix:** Each amendment names its modification in the log. A refused undo is told to the grid, and tried again.
- **Test:** `tests/adapters/openadr/test_mending.py`: `test_an_amendment_made_before_a_restart_is_taken_back_if_the_next_is_refused`, `test_an_undo_that_is_refused_is_told_and_tried_again`.
- **Cost:** In [openadr-mending.md](../openadr-mending.md), with the rule.
