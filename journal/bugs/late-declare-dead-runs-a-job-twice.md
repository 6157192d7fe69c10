# A late declare-dead ran a job twice

**Found by.** An independent model tester of the admitted limits.

**How it showed.** A controller froze between the client's probe and its order. The server was repaired, took a job and fell silent for a
moment. On the thaw it was declared dead again, and a second instance started.

**Cause.** The order was checked only against the server being silent now.

**Fix.** [Calls](../calls.md): the entry carries its call, so the copy is a repeat.

**Test.** `tests/control/requests/test_calls.py`, `declare_dead`.

**Cost.** See [calls](../calls.md).
