# Jobs came back from their saves outside the ramp limit

**Found by.** an independent model tester of histories

**How it showed.** After an event all twelve overdue jobs saved, exited and restarted together: 6.5 times the limit.

**Cause.** Only the extra draw of writing was charged, and saves were paced by bytes.

**Fix.** A save holds its job's whole draw in the budget until a reading shows the job at work. Routine saves hold at most half, and wait
while the ramp is busy, unless they were asked for or are two periods late.

**Test.** `test_jobs_that_fall_to_idle_in_a_save_come_back_within_the_limit`.

**Cost.** On a small site jobs save one at a time. A job that works on for 10 s after it is asked holds nothing until it is seen to stop, or
long steps would starve all checkpoints; such jobs can still come back together.
