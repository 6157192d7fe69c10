# A dump through a memory map was copied torn

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** Half a dump passed `wattlease-check step`, and was acknowledged. After a crash the job ended `done` with a wrong result.

**Cause.** The copy and the check go by times of modification, and a write to a mapped page that is already dirty moves none.

**Fix.** If any of the program's processes has a kept file mapped for writing, the copy waits until the check's number grows. It takes a digest of the mapped
files at that moment, waits 0.1 s, copies them, and requires the same digest. Before a program is told to save, its mapped files are synced, so that a save
which is cut short moves their times.

A first version let each rank copy by itself. A rank with no map then copied the dump before, and such a gang could never be saved, so now all wait.
The same tester's lead about `wattlease-check step` was right too: it passed data from whose inner folders files had been deleted. It now reads those folders' times.

**Test.** `TestADumpThroughAMemoryMap` in `tests/runner/test_whole_dumps.py`.

**Cost.** Such a checkpoint waits for the next dump, and the mapped files are read twice more. One that is rewritten within 0.1 s is never copied, and `job
show` says so. A program that writes to the map in the few milliseconds after a dump and then leaves it alone is still not seen. The manual forbids that.

**Weighed and dropped.** To copy and then compare contents at any moment. The tester's program pauses for 30 ms between parts of its dump, which is time enough
for both, and any fixed wait loses to a longer pause. To sync at each copy shows only later writes, and not that a dump is under way. To refuse mapped files
outright is sound, but such a job would never be saved.
