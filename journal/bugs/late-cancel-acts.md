# A cancel that got 404 later ended an event and a job

**Found by.** An independent model tester of the clients.

**How it showed.** A copy waited in a frozen controller's socket while another controller answered 404. The id was then submitted. On the
thaw, power went from 78 to 124 kW against a target of 82, and a running job was cancelled.

**Cause.** Cancels were sent to several controllers at once, as harmless to repeat. That is so only once the id exists.

**Fix.** [Calls](../calls.md): the 404 is logged, and the copy gets it again or has expired.

**Test.** `tests/control/requests/test_calls.py`, `early_event_cancel` and `early_job_cancel`.

**Cost.** See [calls](../calls.md).
