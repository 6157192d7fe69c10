# One wrong `Off` killed the job of a server that was reporting

**Found by.** An independent model tester of the servers.

**How it showed.** The job read "lost power", and began again from nothing.

**Cause.** Any `Off` that no report overtook was proof.

**Fix.** For a server with a job it takes two in a row, and silence for `silent_s`.

**Test.** `tests/control/jobs/test_switch_faults.py`.

**Cost.** A job whose server loses power starts again about 2 s later.
