# A drop got the baseline of a later time, and could read `kept`

**Found by.** an independent tester of events

**How it showed.** A drop whose start was 240 s past was answered with the load of 200 s ago. After every controller had restarted, a drop was judged against its jobs' full draw.

**Cause.** With no free second from before the start, another figure stood in, unmarked.

**Fix.** Such a drop is refused if its start is over a minute past, with a pointer to `baseline_mw`. Otherwise it is carried out from the best figure, and cannot read `kept`.

**Test.** `test_a_drop_whose_start_is_older_than_the_record_is_refused` and the one before it, in `tests/control/metering/test_load_at_start.py`.

**Cost.** Those refusals and `unknown` verdicts.
