# Checking a cap, and dating a reading, on a server that is mostly stopped

A sliced server is stopped for 74% of the time or more, and then draws less than any cap. The agent's check took each such reading as proof that the cap had worked,
and so never counted the three failures in a row that mark a server as stuck.

| option | why not |
| --- | --- |
| compare the mean over a period with the cap | a stuck server's mean is under its cap too |
| read the meter many times a period | it wakes every agent of a site in every event |
| wake at the top of every slice | half as many wakes again, and reports that follow would carry peaks, which biases the leader's sums |
| wake at the top only while the cap is unproven | chosen |

The rule is lopsided: any reading can show that a cap failed, but only one from a slice's flat top, a meter's lag later, can show that it took.
That also keeps the flags steady through gaps. A proven cap costs no further wake, and `tests/agent/test_slices.py` counts them against a frozen job's.
It is run for 23 phases, since a renewal that happens to fall on the top hides the fault. The price is that a failed cap can be reported a period later.

The meter goes on showing slices for its lag after a resume, which would have cleared the flag once. Those readings prove nothing either.

That was enough for the simulator's meter, and wrong for a real one. Chips are sampled four times a second, so the lag is anywhere in a quarter of a second, and the
reading aimed at the top can show the fall. With such a meter in the test the flags flapped, at both depths. Now a failure is undone at once only by a reading
that is pinned at the cap, and by a lower one only after five periods with no failure. Requiring the pinned reading always would leave a job that no longer reaches its cap flagged for good.

The guard needed no change. It reads twice a second, which walks through every part of a 2.2 s period, and it needs "stuck" only in order to pause a job that is not yet paused.

## Edges that did not happen

`Report.stopped_s` looked like `(position - run_s) % period`. That dates a reading from a stop that never was in four cases, and the stop then seems to give more, or sooner, than it does:

| case | what is reported |
| --- | --- |
| the pause came inside a slice, which has not ended | nothing |
| the pause came in a gap | the time since the pause, until the next slice begins |
| the guard or an earlier agent paused it | nothing for a freeze; for a pattern, edges after this agent first saw it |
| the calendar stepped | edges after the step |
