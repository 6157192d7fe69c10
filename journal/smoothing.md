# Smoothing a very large job

**Problem.** In `giant` one job of 2,400 servers steps up by 6.3 MW every 6 s, and the ramp limit is 1 MW/s. No order causes that rise, so the ramp's book could only
watch it. A cap at the bottom of the swing flattens it. But nobody knows where the bottom is: declared draws are wrong, and an agent learns its job's draw only
while it has no cap, which is just when the limit is broken.

## Finding the trough

| option | breaks the limit | time to reach `giant`'s trough | |
| --- | --- | --- | --- |
| Cap at the declared trough | for as long as the declaration is wrong | at once | not built |
| Let the job run free for a period, then cap it | at every start | about 10 s | not built |
| Raise the whole job by one allowed step in each period, until a swing shows | never | about 320 s, by arithmetic | kept only for small corrections |
| **Scouts:** give the whole allowed step to a few servers | never | 15 s to find it, and 20 s for the rest to follow | chosen |

Scouts rest on ranks wanting the same power whatever their peers' caps are. That is true in the plant. On real GPUs a fast rank waits for slow ones, and its waiting should draw about what the
light phase does, but that was not measured. If scouts are wrong, the whole job's readings correct the cap.

The cap stays a little above the trough. That leaves the swing which the limit has room for, and keeps the trough in sight: the mean of 2,400 meters is good to 2 W.
Whether the trough has moved is judged by the *range* of readings under one cap. A rule on their level would ratchet down to the lowest cap on hardware that holds 3% under its cap.

A mean of readings that are staggered over a second blurs a swing of under 3 s. Such a job is measured by the spread across its servers instead.

At first only jobs that were declared to swing were scouted, and the others were capped once their meters had shown a swing. Three of 40 random runs then broke the limit while the site came up,
each with a job that was declared steady. Now every job whose caps span more than half of the limit is scouted. Four more broke it on sites where one server's rise is most of the limit, so swings must leave room for one server too.

## How deep

Every job may keep a step of one size, which bisection finds from the book's own claim for swings. The question was what that claim must leave free.
These are simulated, `giant` at an eighth of its size and `gigawatt` at a twentieth, one seed each.

| left free for other rises | `giant`: lost to smoothing | its offer, at full size | `gigawatt`: power is up after |
| --- | --- | --- | --- |
| a fifth of the limit, the book's least pace | 7.6% | 14.3 MW | not run |
| room to measure the largest gang that can be sliced | 7.8% | 15.8 MW | 175 s |
| **half, if there are that many slices** | about the same | about the same | 125 s |

The first row's gangs of 64 were never measured, since a measurement stops a job at its full draw and there was no room for that. A few tenths of a point of work buy twice the pace for every other rise.
A site whose swings fit beside the least pace is not smoothed at all.

## What went wrong in the first event

The first run kept every promise and lost 72% of the work, against a target of 26%. There were four causes.

1. **One server sliced the whole job.** Under a smoothing cap, the servers whose caps are stuck are the hottest, so they are the ones that the drill cuts off. A server with no lease and no working cap slices its job, which
   stalled 2,400 servers to save 6 kW. A job that is too large to stop is now started with no slices. No bound counted on that slicing.
2. **The plan matched the job to a lapse that could not bite.** It caps a whole gang when one of its servers is about to cap itself, since the gang will be slowed anyway. A stuck server slows nothing. With these two mended one seed lost 23.4%, and another 37.6%.
3. **A stuck cap looked mended for half of each swing,** because the trough lies at the cap. So a new leader was never told that it was stuck. A cap that fails again after seeming to work now needs a calm minute.
4. **A large job was taken down whole** when the limit needed a tenth of that, and the ramp needed 30 s to hand the watts to others. Delivery was 120%. It now goes down only as far as is needed. With 3 and 4, that seed lost 23.5% and delivered 101.6%. They were not run apart.

Troughs are logged. An event's caps hide them, so a new leader would otherwise scout again afterwards, and count the seconds of that as free ones in the next baseline.

## Fast swings with a small allowance

A swing of under 3 s is read from the spread of a job's meters. Their own errors spread them by 3%, and by 5% at times, of which only 3% were allowed for. Where a job may swing by less than the difference,
each period then seemed to show a lower trough. One cap sank 14% under the true trough, until scouts brought it back and it began again. The allowance now has the meters' biases and the noise of a quantile.
In the same run a lone scout was read once a second under a period of 0.52 s, and so saw only the heavy phase for 5 s. The whole job followed it above the trough, and passed the ramp limit by 9%.
Fewer than four scouts are now watched for up to four times as long. A period that divides a second almost exactly can still hide from one scout.

## Scouts that stopped half way up an edge

Scouts need not watch a slow swing for its whole period: an old lowest reading and a wide range are enough. But when they began in the trough, the range first became wide in the middle of the rise, and they stopped there.
With `simulate --large --seed 44020094`, a job that declared no swing was given a step of 552 W a server, where its true one was 1,390 W. That needed no cap, and its next two rises passed the ramp limit by up to 31%.
Scouts now watch for 1.5 s more, which is the time that one rise takes to show in every reading.

## Starting 150,000 servers

In the simulator, at a twentieth of its size and with its stops marked as measured, `gigawatt` lost 29.2% in its first event on one seed. After the changes below another seed lost 26.0%, and 5.1% to smoothing, and delivered 103.9%.

Every job's stop is measured once, and `gigawatt` has 42,440. At a twentieth of its size that looked merely slow. The real leader at full size, with arrays for agents, showed two limits that no small run reaches.
A batch was at most 1,000 jobs, and takes 11 to 19 s. And routine saves held half of the ramp's room, which left enough for two gangs of 512 at a time.

| | gangs' servers measured in a second | all measured after |
| --- | --- | --- |
| before | 135 | over 1,000 s, extrapolated |
| saves end before a batch, and a batch may have one job for each 50 servers | 180 | 435 s |

The first run on real machines then stood still at 733 MW for minutes. Servers with stuck caps had sliced their own ranks before their first lease, which no array had done. Four jobs of 4,096 servers were small enough to have slices, and the last rank
of each claims its whole gang's rise, 32 MW. Such a resume goes only alone, at one moment of the slices' period. At every other moment its wait was forgotten, so saves were let in and still held the room when the moment came.
Arrays that start with those servers sliced showed the same: 731 MW from 30 s to 110 s. Now the wait stands, and the same start reaches 1,160 MW in 180 s. A job of over 64 servers also has no slices unless the leader could use them,
and raises that end no slices may pass a gang that cannot yet be released, where only 16 jobs a round could. The last change was made from reading the code, and was not measured alone.

Gangs still take 240 s of the measuring, because no batch begins until the last one's caps are back. To overlap batches, or to measure a gang at its lowest cap, would be the next step.
