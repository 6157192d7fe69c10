# A fleet's leader died when a site was forced out during a refusal

**Found by** a sweep of fleets, seed 134276488: a `KeyError` in `fleet/offers.py`.

**Cause.** A drop that the sites cannot give is checked once more against the doubts of their baselines. That looked up every site that the request had been drafted for, and one had been forced out meanwhile.

**Fix.** Only sites that are still in the fleet add their doubts. The other look-ups by a name from an earlier moment already allowed for this.

**Cost.** None.

**Test.** `test_a_drop_is_answered_though_a_site_is_forced_out_while_it_is_being_refused`.
