# A cancel that waited for room outlived its time limit, or held its room for ever

**Found by** a model tester, who read [the change that made cancels wait](unpaced-cancels-and-smoothing.md). Neither bug was released.

**How it showed.** A cancelled job ran on past its time limit, on which a booking had been admitted. And a cancelled job on a cut-off server kept every later cancel of a large job waiting.

**Cause.** A job that is `stopping` is not ended by its time limit. A job that had been let go was taken off the site's level for as long as it had not gone, while each recorded second still had it.

**Fix.** A cancel waits no longer than its job's time limit. A job holds its room for a minute at most.

**Test.** `tests/control/ramp/test_falls.py`.

**Cost.** A stuck job that goes after that minute has claimed no room for its fall.
