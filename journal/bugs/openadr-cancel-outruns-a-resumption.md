# OpenADR: an event was cancelled though the one that it had replaced had failed to resume

**Found by.** An independent model tester of the connectors, by reading.

**How it showed.** Against the stand-in for the log: the resumption got a 503, and the replacing event was cancelled in the same round. For
a poll or more neither cut was held, though one had optIn.

**Cause.** One event's error holds up no other, and that went for giving up too.

**Fix.** If an event whose time has come has nothing in force and gets no answer, those that may have replaced it give up nothing in that
round.

**Test.** `test_nor_is_the_other_cancelled_in_a_round_in_which_the_resumption_got_no_answer`.

**Cost.** Such a cancellation, and its answer, wait for as long as the error lasts.
