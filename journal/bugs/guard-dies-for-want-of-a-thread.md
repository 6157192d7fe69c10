# The guard died when no thread could be started

**Found by.** An independent model tester of the servers, by reading.

**How it showed.** With `Thread.start` refusing, as when a job has used up the server's threads, the guard raised before its cap.

**Cause.** Its work on the disk had moved to threads, one for each piece.

**Fix.** Such a piece is dropped, as it is when the last has not ended.

**Test.** `test_a_guard_caps_though_no_thread_can_be_started`.

**Cost.** None measured.
