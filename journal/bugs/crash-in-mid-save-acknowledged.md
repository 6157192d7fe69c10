# A crash in mid-save was acknowledged

**Found by.** an independent model tester of jobs

**How it showed.** Under `trap 'kill -USR1 $p; wait $p' USR1; wait $p` the wrapper exits 138 whatever its program did. Under `--saved-code
1` an exception looks like a save.

**Cause.** Only the wrapper's code was seen.

**Fix.** The children of shells are traced from the order on, so their ends are known. Death by a crash signal voids the save, and so does
exit 1 after a traceback in the output.

**Test.** `TestBehindAWrapper` and `test_a_crash_is_not_taken_for_the_code_that_means_saved` in `tests/runner/test_habits.py`.

**Cost.** A traced process waits up to 5 ms at each signal while it saves. A program that saves and then ends with a traceback now fails. A
silent exit 1 in mid-save is still kept.

**Tried.** An earlier attempt judged every hidden code, and so broke programs that exit 85 behind a wrapper. A pidfd gives the code only
from Linux 6.15.
