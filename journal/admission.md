# What can be promised

**Problem.** An offer is taken a moment after it is made, and must then be accepted and kept. In
`deep`, `firm` and `storm`, 5% of servers are cut off 0.1 s before the request, so the leader does
not know of it when it makes the offer, and may know by the second request.

**The floor starts from full draw.** I first meant to start from each server's present state. That
gives more when an earlier event has already paused jobs, but the answer then depends on when it is
asked, and a booked event cannot count on any present state. Starting every job at its full draw
gives one function for requests, offers, job starts and the at-risk alarm. That was wrong for one
case, which the simulator found (seed 6051): the leader froze after shedding for a one-second offer,
and its successor, with half a second left, refused what had already been shed. A request that is
shed at once now counts on the present state too. Offers still do not.

**Part of a pause counts.** I first counted a pause as nothing until it had settled. With one-second
pauses the offer was then caps alone, while the first shot paused instead, and so the controller
refused its own offer. Both now follow the pause's straight line.

**The worst 5% are chosen among all servers,** known to be silent or not. Counting the known ones
first and the worst of the rest after them looks tighter, but if cheap servers are silent today and
dear ones tomorrow, a booked event is lost. It also makes the offer jump when a silence is noticed.
The first shot does use the tighter rule, since acknowledgements settle it within the second.

**The offer allows for one failover, and acceptance does not.** Between 2 and 9 s the floor falls
steeply with the time left, because silent servers are lapsing. An offer worked out for the full
time would be refused if the leader changed before it was taken. Acceptance of an urgent event can
be hopeful, since nothing is promised until acknowledgements cover the target.

**Failed caps on a small site.** At 12,000 servers the rated share is enough. At 96, one stuck GPU
server is 5% of a typical drop, so the cover is the rated share plus four standard deviations.

**Parking: gangs are mostly not firm.** One silent server keeps its whole gang from checkpointing,
and 600 silent servers can reach all 530 gangs at Halvard. By hand, before any code:

| jobs counted as parked, within the bandwidth | firm offer |
| --- | --- |
| none | about 26.6 MW |
| the most watts for each gigabyte, which are mostly gangs | about 27.95 MW |
| the most *firm* watts for each gigabyte: what is left after the worst silence | about 28.5 MW |

My first guess was the middle row, which misses the goal of 28 MW. Admission uses the last. When
it comes to parking, the leader goes by plain watts for each gigabyte among the jobs that answer,
which can only do better than the set that was promised.

**Not counted.** Jobs paused by another event cannot checkpoint, so the time for parking starts only
after earlier windows end, and a new event is refused if it would take that time from an old one.

## Three refused offers, traced and left

- **1001432.** A server's meter error is learned while it runs, and counts in floors once it runs nothing. One that was parked between the offer and the request brought 835 W with it.
- **1000385.** An event had been cancelled 0.15 s before. Ten empty servers counted as able to sleep in the offer, and 7 ms later did not, probably because their waking had begun.
- **1009399,** on hardware slower than rated. The request was shed for and waited a second to be confirmed. By then seven servers' caps counted as failed, and the floor was 1 kW higher.
