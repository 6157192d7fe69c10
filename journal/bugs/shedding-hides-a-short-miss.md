# Shedding hid the miss that it was making up for

**Found by.** The site meter's tests.

**How it showed.** Other load rose by 50 kW in a window. The site meter read over the limit for 4 s, by up to 17%, and the verdict was `unknown`.

**Cause.** A reading proved only itself less all that the servers had moved around it, since it may lag. The leader answered the first high reading by pausing jobs,
and that movement wiped out the proof.

**Fix.** The lag matters only if the reading may be from before the target applied. One that comes more than 3 s after the site's last target fell due stands as it is.

**Test.** `test_a_miss_that_only_the_site_meter_sees_is_called_one`, in `tests/control/metering/test_site_meter.py`.

**Cost.** None.
