# A crash in mid-save was acknowledged

**Found by.** an independent model tester of jobs

**How it showed.** Under `trap 'kill -USR1 $p; wait $p' USR1; wait $p` the wrapper exits 138 whatever its program did. Under `--saved-code
1` an exception looks like a save.

**Cause.** Only the wrapper's code was seen.

**Fix.** A pidfd is held for each child of a shell, and gives its end from Linux 6.15 on. Death by a crash signal voids the save, and so does exit 1
after a traceback in the output, unless it is a launcher's.

**Test.** `TestBehindAWrapper` and `test_a_crash_is_not_taken_for_the_code_that_means_saved` in `tests/runner/test_habits.py`.

**Cost.** A program that saves and then ends with a traceback now fails. A silent exit 1 in mid-save is still kept, and so is any hidden crash on
an older kernel.

**Tried.** An earlier attempt judged every hidden code, and so broke programs that exit 85 behind a wrapper. `ptrace` works on every kernel, and was
used first. An independent model tester showed that it fails LeakSanitizer, stalls a program with a 1 kHz timer, and lets threads escape a pause.
