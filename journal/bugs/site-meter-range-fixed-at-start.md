# The site meter's plausible range did not follow the inventory

**Found by.** An independent model tester of the operator's tools, by reading.

**How it showed.** After `site apply` had added enough servers, the driver would refuse every true reading above 125% of the old site's
peak, until the controllers restarted. It was not run on real daemons.

**Cause.** The range was worked out once, as the controller started.

**Fix.** It is worked out again for each inventory.

**Test.** `test_what_is_plausible_follows_the_inventory`, in `tests/devices/test_site_meter.py`.

**Cost.** None measured.
