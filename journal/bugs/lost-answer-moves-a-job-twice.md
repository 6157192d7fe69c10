# One call moved a job twice

**Found by.** An independent model tester of the clients.

**How it showed.** The answer was lost, the client asked again after 5 s, and the job went back to the hall that it was to leave.

**Cause.** A repeat was recognised only while the job was still leaving.

**Fix.** [Calls](../calls.md): the repeat gets the job as it stands.

**Test.** `tests/control/requests/test_calls.py`, `move`.

**Cost.** See [calls](../calls.md).
