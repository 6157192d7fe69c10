# A grid token read jobs' ids

**Found by.** An independent model tester of the clients.

**How it showed.** Status said "job 'customer-merger-model' failed here".

**Cause.** One cached status went to every role, past the privacy filter.

**Fix.** Status passes the filter, and is cached for each role. The grid sees no free text of a server's, the scheduler's or the leader's
fault.

**Test.** `tests/api/test_privacy.py`, `test_a_grid_token_sees_no_job_in_the_text_of_a_fault`.

**Cost.** None measured.
