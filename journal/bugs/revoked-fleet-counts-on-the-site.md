# A fleet went on counting on a site that had shut it out

**Found by.** a model tester, on real daemons

**How it showed.** After `token revoke` and `share withdraw --all`, the fleet stayed at 107% of its target, made nothing up, and showed no risk.

**Cause.** The fleet's core tells `unauthorized` and `conflict` from other errors. The real link turned all three into `invalid`. The simulated link passes errors on as they are, so every simulated test passed.

**Fix.** The real link keeps those codes.

**Test.** `test_the_fleet_hears_over_a_real_link_that_a_site_has_shut_it_out` in `tests/fleet/test_slow_sites.py`.

**Cost.** None.
