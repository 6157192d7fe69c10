# A refused amendment took effect later

**Found by.** An independent model tester of the admitted limits.

**How it showed.** A refused limit of 20 kW replaced the agreed 40 kW when a frozen controller woke. An amendment that got 404 cut a later
booking to a minute.

**Cause.** Only a logged refusal with an `attempt` was known again, and the page sent none.

**Fix.** [Calls](../calls.md): the call's key serves as the attempt where none is given.

**Test.** `tests/control/requests/test_calls.py`, `early_amendment` and `overtaken_amendment`.

**Cost.** See [calls](../calls.md).
