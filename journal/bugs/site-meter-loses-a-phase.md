# A site meter that lost a phase was believed

**Found by.** The simulator (seed 4008302).

**How it showed.** Cooling drew more than the servers. Two thirds of the total still covered the servers' sum, so the loss passed for less cooling, and a miss read `kept`.

**Cause.** A reading was held only against the servers, and not against what the meter had just shown beyond them.

**Fix.** A reading under three quarters of the servers' low bound plus the overhead of the last 10 s contradicts the meter. The overhead is first scaled down with the load,
since losses can fall as fast as it does. Time does not clear this: a lost phase does not mend itself. Other values of `scale_w` or `other_load_w` do.

**Tried.** Taking up new settings with the first believed reading condemned the second, as the overhead is averaged over five.

**Not found still.** A phase that is lost before the first reading, or in the seconds of a cut so deep that the scaled overhead is small.

**Test.** `tests/control/metering/test_lost_phase.py`.

**Cost.** A site whose other load truly falls by a quarter of the total within 10 s refuses whole-site events until it is back. Such a site could not hold 3% anyway.
