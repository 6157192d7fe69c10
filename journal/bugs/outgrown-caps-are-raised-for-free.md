# Jobs that had outgrown their caps were let up for free

**Found by.** An independent model tester of the core.

**How it showed.** Jobs reached a heavier phase while an event capped them. After it, power rose at 1.8 times the ramp limit.

**Cause.** A cap goes first to 3% over the job's known peak, and then to the server's, at no charge. A capped job's want is not sampled, so that peak was from before the event.

**Fix.** If the reading after the first step is more than half way from the old peak to the cap, the second step is charged in full.

**Test.** `test_jobs_that_came_to_want_more_while_they_were_capped_rise_within_the_limit`, in `tests/control/power/test_ramp.py`.

**Cost.** The test is of one reading, with 1.5% either side. On meters with the default noise and bias, I reckon that it errs for about one server in ten, either way: a little ramp goes unused, or a tenth of such a rise goes uncharged.
