# New jobs get servers at the ramp's pace

**The problem.** When jobs arrived faster than the ramp could launch them, every offer fell to 0. A job was placed as soon as a server was free. From then on the floor counted it at its cap,
while the baseline did not have it until it was launched. The offers were true, but the backlog had no bound.

| option | result |
| --- | --- |
| count a job that is not yet launched as idle, and hold it through the window | not built. It changes what an offer promises, and a launch may be on its way when the event comes |
| place only what the ramp could launch in 3 s | chosen |

The 3 s cover the 2 s for which a start waits behind an offer. A job that waits for a limit, a restore or a silent rank is not in the backlog, or it would keep all others out. Jobs that have run before are not paced.

**Measured,** in the simulator: 150 servers, 50 busy, a ramp of 10 kW/s, and 100 jobs submitted at once. The 10 s offer was 218 kW before. Its lowest was 0, and is now 154 kW.
After 70 s the same three jobs were still to be launched either way, so the pace of starts is unchanged.

**Left.** A new job counts only by its cap until its stop has been measured, which waits for the ramp to be quiet. So the 1 s offer still sinks through a long flood: from 417 to 50 kW on 300 servers, where it was 0.

**Test.** `tests/control/jobs/test_paced_starts.py`.
