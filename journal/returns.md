# Coming back at the ramp limit

**Problem.** The return was the longest stage of the main job. `calm` took 12.7 s where the limit needs 5.7, and `rated` 31 s for 18.8. At 150,000 servers power came back at a fifth of the limit.
The plan was to put every rise on a slope that the agent follows. Measuring came first, and showed that the time went elsewhere.

## Where the room went

One real leader ran on arrays that stand in for the servers, and every grant was logged beside the true power. That rig gave 12.7 s for `calm` and 30.0 s for `rated`, as real processes do, in 20 s a run.
`timed` ran at 12,000 servers, with every large job and the ramp limit shrunk in proportion, and rounds 0.45 s apart as at full size.

| before | `calm` | `rated` | `timed` |
| --- | --- | --- | --- |
| what the limit needs, s | 5.8 | 18.9 | 27.5 |
| the return, s | 12.7 | 30.0 | 58.0 |
| room that the swings' claim left, as a share of the limit | 0.57 to 0.60 | 0.78, falling to 0.57 | 0.63, falling to 0.40 |
| pace in the middle of the return | 0.57 | 0.73 | 0.52 |
| pace in its last seconds | about 0.3 | about 0.3 | about 0.3 |

- **The swings' claim was the largest part.** Raises go by worth, and the most valuable jobs are the large gangs with the widest swings. So they were freed first, and took their room throughout.
- **The tail was the second.** A raise through a job's swing claimed the whole step and then the swing as well, though the mean rises by half the step.
- **The book itself wasted little.** In the middle of a return, grants filled 90 to 95% of the room.

Our first scaled copy kept gangs of 64 servers under a tenth of the limit. Its swings filled the whole ramp, so it showed nothing about the real site.

## What each change gains

Each row has all the changes but one. These are single runs on the arrays, and jobs' phases alone move a return by 0.2 s.

| return, s | `calm` | `rated` | `timed` |
| --- | --- | --- | --- |
| **all** | **8.7** | **23.8** | **40.5** |
| without holding swings | 11.3 | 32.5 | 69.2 |
| without bringing them down before the end | 11.3 | | |
| claiming a swing's whole step, as before | 9.7 | 25.1 | 42.4 |
| early rounds only while 3 s of rises wait, not 0.5 | 8.9 | 24.1 | |
| never putting a round off | | | 42.7 |
| none | 12.7 | 30.0 | 58.0 |

Without holding, the rest is worse than before. A cap used to stop first at its job's trough, which held some swings by accident. Holding has replaced that stop.

| cold start until steady, s | `calm` | `timed` | `giant` |
| --- | --- | --- | --- |
| twice what the limit needs, plus 15 s | 34 | 81 | 46 |
| **all** | **29** | **73** | **45** |
| without holding swings | 38 | 108 | |
| without raising a few small jobs first | 35 | 112 | |
| with strides of 95% of the limit, as before | | 97 | |
| none | 39 | 133 | 69 |

- **Holding made cold starts slower at first:** 46 s and 154 s. Caps are timed on jobs that have been seen uncapped, and the first to be raised were now held, so caps stayed untimed and at half pace. Hence the few small jobs that go first.
  A job that has never been measured now also counts as held, by a cap 8% under its declared trough, while its readings lie at that cap.
- **A large gang's stride was larger than the room,** so each waited for an empty book. It is now nine tenths of the room.
- **On a large site no round can come early,** so each second's room was used once in three rounds, or 1.35 s. One is now put off instead.

**Why a mean is enough.** A raise finds its job in either phase by even chance. What it adds beyond the mean has a variance of at most a quarter of the step squared, as a swing of 8 s has. So a slower swing counts as that quick while its caps rise.
Where the swings are too wild to be left their room, the whole step is still claimed.

## On real processes, and with faults

| | return, s | recovery, s | steepest second, MW/s |
| --- | --- | --- | --- |
| `calm`, before | 12.7 | 7.4 | 0.67 |
| `calm`, seeds 7202 and 7204 | 9.1, 9.3 | 8.5, 7.6 | 0.84, 0.84 |
| `rated`, before | 30.8 | 26.8 | 0.83 |
| `rated`, seeds 7201, 7203 and 7206 | 24.5, 26.4, 24.5 | 24.3, 26.3, 24.5 | 0.94, 0.87, 0.93 |

Seeds 7201 and 7202 ran before late slopes were ended sooner. Seed 7203 was a tenth slower throughout, with caps as with slopes, and we did not trace why.

The simulator ran `timed` at 1,800 servers, with 5% cut off and the leader killed. It came back in 45.7 s. At that size one failed cap is a larger share, so the book's slack is 9% and not 5. `timed` has not been run at full size since.
On three fresh seeds the cold starts of `giant` and `timed` were steady after 45 to 47 s and 82 to 84 s, which is at or just over their aims. Their first 14 s go to scouting the large jobs' troughs, at a third of the ramp.

## What holding costs

In `calm` the valuable gangs are not capped by the event, so they have to be brought down. Work is in seconds of the whole site, for a window of 25 s and its return.

| `calm`, seed 2 | return, s | recovery, s | work lost |
| --- | --- | --- | --- |
| hold only what is already capped | 11.1 | 7.1 | 1.57 |
| bring them down as the window ends | 10.0 | 8.7 | 1.65 |
| **bring them down in its last 4 s, and hand their watts on** | **9.1** | 8.0 | 1.66 |

**So this part buys power with work.** The return is 2 s shorter, recovery is 0.9 s longer, and the jobs lose 0.09 s. We took it, since the site can offer its load again only once its power is back.
A site that would rather have the work needs only `is_ending` to be false. The second row costs the same for half the gain, so nothing is brought down after a cancel.
Where an event has capped the gangs anyway, holding gains work too: `rated` loses 13.66 s where it lost 13.99, and `timed` 7.75 where it lost 9.00.

## Letting go

| rule | `calm`, s |
| --- | --- |
| choose the best set anew in each round, within 0.3 s | 10.8. The tolerance adds up, and jobs that are let go jump the queue |
| **all at once, when 0.2 s of other rises are left** | **8.7 to 9.1** |
| the mildest first, leaving 0.2, 0.5, 0.9 or 1.2 s of work | 8.7 to 9.5, 8.8 to 9.1, 9.0 to 9.1, 9.3 to 9.4 |

A round at the very end of the window gained nothing that we could measure, and was left out.
A climb can stall on something other than the ramp, such as a limit's cover. Jobs are therefore also let go once the book has refused nothing for 3 s. That replaced two tuned ratios.

Holding first needed 100 waiting servers, which no random run has. With 8, the 96 servers of `small` came back from their whole offer in 10.3 s and not 12.9.
At half of that ramp limit they took 24 s, where they had not been back after 65.

## Why caps got no slope

This is reasoned, and was not built. Timed caps already keep up over 90% of the room, so a slope has under a tenth to win.
A cap moves toward each new command over its whole settling time, so a cap in steps lags by 2 s where one command lags by 1. That would cost `calm` a second.
Slopes would help untimed caps, which now last about 10 s, and a site that is one large gang, whose strides are 2 s apart.

## What stands in the way of 8.5 s

By arithmetic `calm` cannot be much under 8.6 s with this book. The limit lingers for 0.25 s and a round comes 0.1 s later. The figure is a mean over a second, which adds 0.5 s, and caps land about 0.5 s after a steady stream would.
The rest is 5.8 s of ramp at 0.84, since an order counts for its second and for the time until it is acknowledged, and at 0.6 for the last of it.
A freed swing is charged to every window at once, though a cap frees it over 2 s. To phase that in might win 0.3 s.

## Wrong answers

| rise | before | rule |
| --- | --- | --- |
| Agents that stalled for 0.3 to 0.5 s finished their slopes late, on top of the next ones. | 112% of the limit | A slope stops 0.12 s after its last step was due. With 0.2 s it still reached 109%, and now 99%. Climbs with a stall every 2 s take about a tenth longer. |
| An untimed cap that took 1.2 times its rating outlived its claim. This was the one seed that the check of the book exempted. | 112% with resumes on top | One more case in the forecast, in which untimed caps are all that slow. To add that tail to every case cost 2% of their pace. |

The swings' claim was also a cushion, and it is gone for most of a return. The steepest second is now 0.85 to 0.96 of the limit, where it was 0.7 to 0.83.

**A small drop from one gang is still over-delivered,** at 117%. Even a climb at the whole limit would leave about 112%, by arithmetic, since any throttle brings the lowest cap with it. That needs a throttle under a higher cap.
