# On a full disk `save` was called on some ranks only

**Found by.** An independent model tester of the stores.

**How it showed.** A `save` with a barrier in it hung the gang for good.

**Cause.** Where the checkpoint's folder could not be made, `save` was skipped.

**Fix.** It is called all the same, and the checkpoint fails.

**Test.** `test_save_is_called_even_where_its_folder_cannot_be_made` in `tests/runner/test_gangs.py`.

**Cost.** None. A `save` that raises before its own collective still leaves the others in it.

**Tried.** Not built: a round to agree that every folder was made. A gang with two releases of the library would fall out of step.
