# A restored site sold the same power to its own buyer and to the fleet

**Found by** a model tester. Of 60 kW sold, 44 were given, and both read `kept`.

**Cause.** A hold that the lost history had promised is taken back with no admission, and so also skipped the stacking on other programmes' drops.

**Fix.** It gets its target from `OtherProgrammes.stack`, as every other event does. That costs nothing.

**Test.** `tests/fleet/test_true_reports.py::test_a_share_still_adds_up_after_its_site_is_restored`.
