# A replaced OpenADR event did not resume after a modification of it was refused

- **Found** by a model tester, on real daemons, with no fault.
- **Showed** as 96 kW against 70 for five minutes, once the event that had replaced it was cancelled.
- **Cause.** After an optOut, the old promise was kept as the parts that stood, with the hole that its senior had made.
- **Fix.** When a senior lets go, `Promise._freed` works out what the last accepted terms owe again.
- **Test.** `test_a_replaced_event_resumes_though_its_last_modification_was_refused`.
- **Cost.** None.
- **What failed.** The first fix passed its test and not the tester's script. Terms that cannot be read gave the event its turn before its senior's, so it never saw that one let go. It now takes its turn by its accepted terms.

Two cases stay open. After a restart the accepted terms are unknown, since the server lists only the refused ones. And the log holds no room for a replaced event, so its load can be sold to another buyer meanwhile.
That needs a kind of limit which admission counts and the plan ignores, as [openadr-answer-first](../openadr-answer-first.md) worked through. It was not built.
