# The caps for a gang's saves stopped a time limit that a booking counted on

**Found by.** A model tester, on real daemons.

**How it showed.** A gang of three with a limit of 60 s, which saved nearly all the time, still ran after 196 s. The booking that had let it in was missed at 155%.

**Cause.** A job whose return from a save would pass the ramp limit is capped for each save. A time limit stands still under any cap, and the agenda allowed nothing for these.

**Fix.** No commitment counts on the limit of a job whose range is over what slices leave of the ramp limit, which is half. Smoothing has the same rule.
To let the limit run under those caps was not taken: the job would pay for our cap, and the ramp back after each save would still stop the limit.

**Test.** `test_no_gang_starts_on_a_time_limit_that_the_caps_for_its_saves_could_stop`. Without the fix the simulated gang starts, though its booking is kept: only the real daemons showed the miss.

**Cost.** Such a job waits for a deep booking that it would have ended before.

**What failed.** The first fix took in jobs that never save. A tester of the fix found that such a gang then waited for a booking a day away. The agenda now has a trait for it, and `test_a_large_gang_that_never_saves_starts_on_its_time_limit` shows it.

**Still open.** A smaller job is capped for its saves too, if other jobs' swings take over half of the ramp limit. That was not shown, and has no test.
