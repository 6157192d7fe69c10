# A drop's target is fixed at acceptance

**Problem.** Two promises stood side by side: a booked drop is owed from the load at its start, and no accepted event is missed. They cannot both hold, since every job may end.
Six known bugs came from trying. A drop was missed when too much load ended, or when every lease lapsed just before it. Too much was owed after a job started capped,
after a light job moved, and after a routine save. And in one sweep of 0.3.0, 149 windows read `missed` that had held their stated target.

| option | a day ahead, on the reference site | what is left |
| --- | --- | --- |
| Follow the load, and keep nothing back (0.3.0) | 22.1 MW | any job that ends can cause a miss |
| Follow the load, and [keep half back](jobs-that-end.md) (0.4.0) | 11.0 MW | a miss once over half has gone, and every error in following the load |
| Count only load that is sure | 0 | no booked drop at all |
| Fix the target (chosen) | the whole offer again | the grid may see a smaller step at the start |

The first two figures are from that earlier entry. On 20 simulated servers, a drop a day ahead is now offered the same as a limit, to 1%, where it was offered half.

**The rule.** The answer is the whole promise. Load that ends can only help, and starts already pass the gate. A grid that measures from the start can send its request then.
A report shows the metered load at the start beside the baseline.

**What stays.** A drop that is accepted while an earlier event holds its scope has an old baseline, and is owed without the load that has ended since. That is settled at
acceptance and stated in the answer, as `fallen_mw`, so it cannot cause a miss. It now applies to bookings too, which would otherwise count on load that is known to be gone.
To fold it into `baseline_mw` would give one number in place of two. But the baseline would then no longer be a mean that a grid can check against its own meter.

**What went.** Following the load, the share that was kept back, placement that refilled a hall, the veto on moves out of a booked hall, and the log's record of jobs that were unseen at a start.
So did the drill's estimate of the true fall, with its allowances, and the simulator's excuse for a fall that was out of reach. The checks now hold power to the stated target, and fail a target that moves.
Events that are in the log keep their targets and verdicts.

**Cost.** None in offers. Empty servers may again be switched off before a drop's start to save throughput, as they are for a limit, and a job that is submitted then waits for them.

## The generated test

`tests/control/power/test_changing_load.py` books a tenth, a half or all of an offer on 10 to 18 servers. Before the start, jobs end and are replaced, a gang idles while it saves,
an earlier event holds the site, the leader dies and leases lapse, each at random. The plant's true power is the judge. All 40 seeds pass. On the code before this rule:

| what it found | seeds |
| --- | --- |
| missed, after jobs ended | 9, 18, 22, 40 |
| missed, after jobs ended and every lease lapsed | 6 |
| read `missed`, with the stated target held | those five |
| too much owed, after a job that declares half its draw started in an earlier event | 14, 19, 35 |
| too much owed, with a gang that idles while it saves | 36, 39 |
| too much owed, after every lease lapsed | 32 |

## Three plans with under a second's notice

In plans 61230243, 83410178 and 83410806, a hall's drop read `kept` though it gave far less than its amount from the load at its start. I suspected a wrong baseline. It was right each time, to within 2%.

| plan | notice | baseline | true power in the last second | a job ended |
| --- | --- | --- | --- | --- |
| 61230243 | 0.87 s | 81.6 kW | 68.7 kW, and falling | 0.6 s before the request |
| 83410178 | 0.63 s | 30.9 kW | 28.0 kW | 5 and 7.5 s before it |
| 83410806 | 0.50 s | 7.0 kW | 4.9 kW, and falling | 0.9 s before it |

A baseline is a mean of 10 s, so it still holds most of a job that has just ended. The leader took a start within 1 s as "now", and owed from that mean. The checker took any notice as a booking, and
owed from the jobs at the start. The two rules disagreed only in that one second. There is now one rule, and the plans are stored.
