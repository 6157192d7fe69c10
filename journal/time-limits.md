# Time limits count known time

**Problem.** A job ended at its start, plus its limit, plus what events had cost it. That cost reached the log every 20 s, with an event's
trace. So a job that was frozen with less than 20 s left was killed while frozen: 36 of 40 in one run. A failover lost the unlogged
part for good, and time lost to a lapse was never counted. The figure erred toward killing, which cannot be undone.

## Options

| option | why not |
| --- | --- |
| Add the leader's unlogged costs before it kills | It mends the first input. A successor still starts from a figure that is too low. |
| Log each job's used time | It errs the right way, but costs an entry of every job every few seconds, with nothing going on. |
| Let agents count | They know best, but a gang has many, a restart loses the count, and it needs a column in every report. |
| One count of watched time, and an entry for a job only when its clock starts or stops | Chosen. |

These were reasoned about, and only the last was built. In calm it is one entry of a few bytes every 2 s. Time with no leader is not counted, because
nobody advances the count. When an event stops 4,000 clocks at once, they go 250 to an entry, and the count waits until the last is in.
So at no index does the log charge a job more than the leader does, and a test checks that ten times a second.

**A second counts wholly or not at all.** Before, a job at 80% speed was charged 80%. That rests on the `slowdown` model, which is a guess for a capped job and
a poor one for a sliced gang. The price is that a job which is capped all week does not reach its limit in that week.

## What the schedule must then assume

- **Every limit lends time,** not only one under its baseline. A limit just over the load binds as soon as jobs start, and a later event was missed by 16%.
  I first let off a target above all the servers' peaks. But any limit caps each job at what is thought to be its peak, and in one sequence of 1,532 that was
  declared 10% low, and the job was killed. Such a cap now counts as harmless only for a job that has been seen uncapped, or that reads well under it.
- **A job's end slips** with each launch and failover. Passing every second on would push a booking that was taken to the edge out of the schedule at the next failover.
  The schedule already allowed 90 s for a job to end, and ours take a few. So the first 30 s of slip come out of that.
- **One silent server now keeps its whole gang running,** where before the others were stopped on time. With 5% silent that could be every gang. The cover had the other
  servers at idle, which is right only for a gang that freezes. Any other now counts as there for an hour past its limit. Counting only the
  heaviest few would offer more on small sites, and nothing more at 12,000 servers, where the budget is 600.

I had not seen the last of these until I worked out what "in doubt, give it the time" does to a gang.
