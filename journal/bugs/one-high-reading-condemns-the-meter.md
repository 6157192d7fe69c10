# One high reading condemned a sound site meter for good

**Found by.** an independent reviewer, by reading

**How it showed.** The first reading after an outage was far too high. Every later one was then taken for a lost phase, and whole-site events were refused through any number of failovers.

**Cause.** The first reading to be believed sets the overhead by itself, and the test for a lost phase trusts that overhead.

**Fix.** While the meter is in doubt, a reading so high that the known overhead would look like a lost phase must last 3 s before it is believed.

**Test.** `test_one_high_reading_after_an_outage_does_not_condemn_it`, in `tests/control/metering/test_lost_phase.py`.

**Cost.** A meter whose other load grew that much in an outage is believed 4 s later. The very first reading of all has nothing to be held against, and is believed as it is.
