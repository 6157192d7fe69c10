# A second shift and a resume gave a job three phases

**Found by.** A model's reading of the journal.

**Cause.** A report names one former phase. A job that was shifted twice, resumed and paused again within 2.8 s ran in three, so the bounds missed a slice.

**Fix.** The leader does not resume a job while it runs in two phases of which neither is its own. A job that must be moved or parked does not wait, since a promise may rest on it.
If its move is dropped and it is paused again in those seconds, one slice is still missed.

**Test.** `tests/control/ramp/test_second_shift.py`. It holds the resume back, and does not show the missed slice itself.

**Cost.** Such a resume comes up to 3 s later.
