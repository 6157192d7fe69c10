# A job that waited to move blocked all promised parking

**Found by.** An independent model tester of the stores.

**How it showed.** One drain of a large job with rare safe points. None of five jobs was asked to park, and power was over twice the target.

**Cause.** Every leaving job was charged to the backlog of 3 s, whether or not it was writing. The schedule allows only for its bytes.

**Fix.** Promised parking waits only behind jobs that are being parked, that promised to be prompt, and whose bytes could still be on their
way.

**Test.** `test_a_large_job_that_waits_to_move_holds_up_no_promised_parking` in `tests/control/jobs/test_troubled_saves.py`.

**Cost.** A move and parking may now write at once.
