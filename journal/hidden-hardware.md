# What queues and worse hardware found

The simulator's draw was widened with unmodified jobs, programs that go on working after a stop, and hardware that is worse than rated. Each has a random stream
of its own, so leaving the three out gives a seed its old plan.

| sweep | runs with a queue or worse hardware | of which missed a deadline |
| --- | --- | --- |
| before stops were measured | 584 | 46 |
| after | 690 | 3 |

No job timed out in either.

**Fans made an empty server look busy.** All three misses were parking events. A server that has no job and draws 12% over idle counts as running unknown load, which is
never switched off, and it stays so for 30 s after it has cooled. With a tenth of its draw in fans, a parked server was over that line for minutes.

| option | why not |
| --- | --- |
| A higher line for all | It fixed the three, and hides light unknown load on any server for ever |
| Have the schedule allow for cooling | It needs the fans' time constant, which nobody states, and gives up power that can be had: switching off stops the fans too |
| Chosen: for 3 minutes after one of our jobs, use the higher line that placement already has | |

A new leader does not know when a job left, so it starts that time for the last servers of every job that waits.

**A bound was used the wrong way round.** What a stop leaves is kept as an upper bound, since offers rest on it. The ramp charged a resume from the same figure, so a job that
was taken to give nothing was resumed for nothing, and a whole site of them at once: three times the limit. A rise must be charged from the lower bound.

**Small sites hid a fault of middling ones.** The draw's gangs have 4 servers, and the reference site has so many of 64 that they balance. Scaled to 1,200 servers, with its gangs
kept, one gang's slice is twice the ramp limit: 32 of 84 simulated drills broke it, against about 1 random run in 300. Phases had been balanced against gangs that are too large
ever to be sliced. Twelve of those drills were run again after that was mended, and passed. The random draw still has no site of that size, since one run takes a minute.

**A slow cap looks like a failed one** when it is first checked. A standing offer that was made from the last round's reports was refused 20 ms later, once those checks had come in.
It is now made from the newest reports. That narrows the gap and does not close it: a check can still fall between an offer and its request.
