# A booking with a long deadline was sunk by its own loan

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** Jobs that would have ended between its start and its deadline were lent time, kept some, and ran into the window.

**Cause.** Loans were dated from the start, and holds from the deadline.

**Fix.** Loans are dated from a minute before the deadline, which is inside the hold.

**Test.** `test_a_job_that_ends_within_a_long_deadline_is_lent_nothing`.

**Cost.** None measured.
