# An OpenADR event that had optIn was dropped when its senior was cancelled

**Found by** a model tester, on real daemons. The site drew 48 kW under a promise of 40. The rule that refuses events which are seen too late had brought it in.

**Cause.** An event that a senior one replaces whole has no part in the log. A restarted adapter took it for a new one, whose target had been due long ago.

**Fix.** A target is not late if an event that is being given up held the site when it fell due.

**Cost.** An event that is truly first seen in the very round in which such a senior is cancelled gets optIn, from then on.

**Test.** `tests/adapters/openadr/test_promises.py::test_what_a_cancelled_event_had_replaced_whole_is_taken_up_after_a_restart`.
