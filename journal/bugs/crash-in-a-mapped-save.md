# A crash in a save through a memory map was taken for a sidecar's

**Found by.** An independent model tester of unmodified programs, by reading.

**How it showed.** Under a stop file, a monitor exited 0 while the program wrote its state through a map. The program then died with a
traceback, and the torn file was acknowledged.

**Cause.** The save is credited to a process that has ended well if the others have written little. Writes to a map are not counted by the
kernel.

**Fix.** It is not, while one of the others has a changed file mapped for writing.

**Test.** `test_so_does_one_in_a_save_through_a_memory_map` in `tests/runner/test_habits.py`.

**Cost.** None measured. A program that has closed its map again by then is still misread.
