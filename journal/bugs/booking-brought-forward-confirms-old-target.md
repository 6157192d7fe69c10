# A booking that was brought forward was confirmed against its old target

**Found by.** an independent model tester of events

**How it showed.** With the leader killed on acceptance, power was at 129% at the deadline, and twice read `kept`.

**Cause.** Only limits in the ledger followed the load, and each rebuild forgot the fall.

**Fix.** Proposed terms follow it from the moment that they are made, a rebuild keeps it, and a longer hold is judged with it.

**Test.** `test_a_booking_that_is_brought_forward_is_confirmed_with_its_fall`.

**Cost.** None measured.
