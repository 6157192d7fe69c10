# A moved job ran in another hall than was asked for

**Found by.** A model tester, twice, with no record of the runs. So this is one way to get it, and perhaps not theirs.

**How it showed.** The controllers restart just after a move's checkpoint, and hear from the job's old hall before its new one. The job starts again where it was.

**Cause.** The hall of a move was only the first choice, and a server that had not been heard from counted as none.

**Fix.** While the log shows enough free servers there, the job waits up to 15 s for them. To wait for ever would strand it behind a dead hall, so the manual now says that it then goes elsewhere.
It does so at once if the servers have been drained or taken, or if a commitment cannot bear it there.

**Test.** `tests/control/jobs/test_move_destinations.py`.
