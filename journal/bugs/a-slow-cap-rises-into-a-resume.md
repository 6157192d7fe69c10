# A cap that was slower than rated rose into a resume's second

**Found by.** The simulator: plan 47104435, on hardware that is worse than its ratings

**How it showed.** Power rose 0.2% too fast.

**Cause.** The ramp books a raise for its rated 2 s. These caps took 2.8, and no fall had yet shown that.

**Fix.** If a reading shows a raised cap under way but plainly behind its rated course, what it has yet to give is kept clear in the budget.
That ends when it catches up, and at most `cap_settle_s` and `cap_check_s` after the raise.

**Test.** The plan, in `tests/lab/backends/simulated/test_stored.py`.

**Cost.** None on rated hardware. Beside a job that rises slowly by itself, the next raises can wait up to 2.5 s longer.
