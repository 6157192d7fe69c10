# A program that saved through a memory map was `done`

**Found by.** an independent model tester of jobs

**How it showed.** It was `done` at step 75 of 1,000, with no checkpoint.

**Cause.** A write to a dirty page moves neither time nor size.

**Fix.** A kept file that is mapped for writing when the program is told counts as written.

**Test.** `test_a_save_through_a_memory_map_counts` in `tests/runner/test_habits.py`.

**Cost.** None measured.
