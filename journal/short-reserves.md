# What a reserve owes when jobs end

**Problem.** A reserve is a drop from the load at the moment that it fires, so its target cannot be [fixed at acceptance](fixed-target.md).
On 20 simulated servers, 98% of the offer was booked and four jobs were cancelled. The firing read `missed`, though nothing had failed.

| option | result |
| --- | --- |
| Keep half of the offer back, as booked drops did | Not built. It halves what can be sold, and only moves the edge. |
| Fix the target at booking | Not built. A buyer of frequency response pays for the step, and would get none. |
| Hold the floor at its booked level, by refusing starts | Not built. A reserve may stand for a year, and the site could never grow. |
| State the floor, publish what is left, and name the outcome (chosen) | With 4 or all 20 jobs ended, status warns first, the firing gives at least 95% of what was published, and reads `short`. |

`short` must not hide a failure. So the firing logs its floor as evidence, and reads `missed` if power was shown to be over even that.
A test with every cap stuck and one job ended holds this. The stated floor is that of today's jobs, and moves with them.

## Dips of our own making

A job that is paused for a probe, or idles while it saves, lowers the load, and so what a reserve can drop. Booked drops kept clear of this for a minute before their start.
A reserve has no start, and to put every save off for as long as one stands would only double the period. So the leader works out how much load the reserves can spare, once a second.
Routine saves begin as far as that goes, and the rest wait one more period. With 30% of the offer sold, a save of 2 servers of 12 came on time. With all of it sold, it came a period late.
It then goes ahead, since work that is not saved matters more, and status shows the reserve short meanwhile.

## Deadlines under half a second

Reserves of 0.15 and 0.25 s were accepted, and five drills of five at 0.25 s failed: two were refused and three were late. Admission takes a trigger to need 0.1 s, and does not measure it.
So anything under 0.5 s is now refused. The preset for ERCOT's Fast Frequency Response went with that, and `blink.toml` asks for 0.5 s.
