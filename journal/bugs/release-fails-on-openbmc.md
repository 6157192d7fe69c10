# `release` always failed on OpenBMC

**Found by.** An independent model tester of the servers.

**How it showed.** Exit 1, and the limit stayed at 930 W.

**Cause.** It stopped at the first place that refused, which had never been written.

**Fix.** It tries every place, and judges a refusal by reading back.

**Test.** `tests/devices/test_release.py`, `test_a_limit_is_restored_though_one_of_its_places_refuses`.

**Cost.** None measured.
