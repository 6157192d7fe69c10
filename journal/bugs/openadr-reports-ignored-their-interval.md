# OpenADR reports ignored their interval

**Found by.** a model tester, on real daemons

**How it showed.** Reports that were wanted from 0 to 10 s came from -16 s, and still came at 24 s.

**Cause.** The start was used only for a single report, and the duration was never read.

**Fix.** Periodic reports wait for the start, and end with the duration. A duration of 0 has no end.

**Test.** `test_reports_keep_to_the_interval_that_is_asked_for` in `tests/adapters/openadr/test_reports.py`.

**Cost.** A server that gave a duration and counted on more reports must ask again.
