# A restarted OpenADR adapter misjudged what had changed while it was down

A model tester found all three on real daemons. Each needs only a restart. The tests are in `tests/adapters/openadr/test_restarts.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| An event with optIn was dropped, with 96 kW drawn against 70. The event that had replaced it had left the list, or lost its priority. | That it had optIn was known only in memory, so its resumed window was judged as new, and as too late. | A modification whose last part is in the log counts as promised. |
| A modification got optIn 30 s after its target was due. | The first poll dated every modification by the poll, since openleadr's server leaves its date as it was. | A date that is later than the event's first part in the log is believed. |
| The tail of an event with `startafter` was cut by 24 s. The grid had unlisted its finished event. | An event that is known only from the log had no delay. | An empty amendment logs the delay in its attempt's name. |

**Cost.** A delayed event takes one more entry in the log.

**Left open.** A server that never moves its dates still gets optIn for a change that was made during the restart, with a deadline that counts from the first poll. Nothing in its message tells that from a new change.

**What failed.** The first fix believed a date only if it differed from `createdDateTime`. The tester's server moves both.

**What was weighed.** The delay could go in the part's id, but 0.5.0 would not know such a part after going back. A submission's own attempt is not kept in the log.
