# A drop just after an event forgot ended jobs, if others were past their peak

**Found by.** an independent tester of events, on real daemons

**How it showed.** A gang with 27 kW ended in an event. The next drop allowed for 3.9 kW of that, delivered 1.9 of 5 kW, and read `kept`.

**Cause.** The fall was limited to what seemed to be missing, with every other job at the most that it had ever drawn.

**Fix.** What ended jobs took away is measured by now, so it counts whole.

**Test.** `test_a_drop_just_after_an_event_lacks_the_jobs_that_ended_though_others_are_past_their_peak`, in `tests/control/metering/test_load_at_start.py`.

**Cost.** None measured.
