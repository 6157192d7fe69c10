# A verdict became final while an extension was being logged

**Found by.** an independent model tester of the core

**How it showed.** With stalled disks, an extended window read `kept` while open, and a later miss was never judged.

**Cause.** The last entry of the trace was worked out on the old terms, and landed behind the amendment.

**Fix.** No entry of a trace is logged while its event has terms under way.

**Test.** `test_a_window_is_not_judged_while_its_extension_is_being_logged`.

**Cost.** None measured.
