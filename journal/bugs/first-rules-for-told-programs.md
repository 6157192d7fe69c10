# The first rules for told programs broke programs that had worked

**Found by.** an independent model tester of the fixes, before any release

**How it showed.** A program with no handler that had dumped its files before was killed in mid-save. One that held its restart file open
was `done`. `setsid` failed. A program's own monitor was awaited for 10 minutes. A wrapper told before its `exec` was never told again. A
wrapper's `kill -9` and torchrun's traceback counted as crashes. A program that had tidied up was run again. A second signal came after a
minute. A second stage's process was given the first's answer.

A second look found three more: a sidecar's crash voided a good save, a helper with an exit trap hid the program's failure, and a rank with
nothing new to write was taken to have finished. Now a bystander's end counts only if it may be the program, a shell is never the only
process judged, and a rank that ends with the others is resumed.

A third look found that `xz` after a save was taken for the program, that a monitor killed by the job's own signal hid the save, and that a
worker that removed its lock was dropped. Now nothing is told again once a file has changed, only dead processes' files are left out, and
deleted files say nothing of a gang's rank.

**Cause.** Each rule took one sign for proof: an earlier write for a log, an open file for a bystander's, a pipe for a feed, a name for a
process.

**Fix.** A log must grow twice and never be rewritten. Only killed processes' files are left out. A throwaway process leads the group. Pipes
with no writer do not count. A wrapper that gives its own code is believed about a kill. Deleted files mean finished. A guest gives its pid.

**Test.** `TestBystanders` and the ten tests before it in `tests/runner/test_habits.py`, and the last test in `tests/runner/test_gangs.py`.

**Cost.** None measured.
