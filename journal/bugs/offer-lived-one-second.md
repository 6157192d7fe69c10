# An offer was promised for 2 s, and held for 1

**Found by.** a reader who held the guarantees against the code

**How it showed.** A job that may not be paused was submitted just after an offer. The offer was taken 1.8 s after it was made, and refused.

**Cause.** A start that an offer had not counted waited only 1 s for it, and so did a server's boot.

**Fix.** They wait 2 s.

**Test.** `tests/control/power/test_offer_life.py`.

**Cost.** A job that is submitted within 2 s of an offer, or of a change of leader, starts up to 1 s later than it did.
