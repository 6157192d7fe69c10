# Under a stop file, a sidecar that died with its program voided every save

**Found by.** An independent model tester of jobs and restores.

**How it showed.** With `prog & metrics.py $! & wait`, the sidecar ended in a traceback once the program had gone. The job went from step 68
to 0.

**Cause.** With a stop file nothing shows which child of the wrapper is the program, so a traceback from any was a crash.

**Fix.** A traceback does not count if one of those children had exited 0 before it was printed, with the files written and as they finally
are.

**Test.** `test_nor_does_one_that_the_wrapper_waits_for_under_a_stop_file` in `tests/runner/test_habits.py`.

**Cost.** Of two programs under one wrapper, one that fails without a write after the other has saved and gone is taken for a sidecar. A
sidecar that fails within 50 ms of the program's end still voids the save.

**Tried.** Not built: excusing any process that ends after the last write. A program that crashes between two files does that too.

**Mended.** A second tester broke the first fix. A monitor that left at the stop file excused its program's crash in mid-save. Now every
process that is left must have written less since the order than the smallest file, and under 4 KiB, by `/proc/PID/io`. So a sidecar that
prints more still voids the save.

**Left.** On real daemons with two cores, the sidecar's crash came that soon in 2 of 12 runs, and in 4 of 12 before the later changes to telling, so those
did not cause it. `tests/known/test_voided_saves.py` forces it, by holding back the keeper's look until both have ended.
