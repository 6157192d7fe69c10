# Enrolling a store on a server's machine left the server unable to cap

**Found by.** An independent model tester of the operator's tools.

**How it showed.** After the next restart the server drew 1,400 W with no lease, against a safe cap of 930 W.

**Cause.** `enrol` replaced the site file that it had written, and a store is sent no `[devices]`.

**Fix.** It keeps the other roles' tables, and an agent's enrolment keeps the file's other relays.

**Test.** `tests/cli/test_enrol_beside.py`.

**Cost.** None measured.
