# Long steps at 150,000 servers

**Problem.** A round at 150,000 servers takes 125 to 243 ms, and the election timeout is 300 ms. A step of 0.84 s cost the leader its place one time in twenty, and one of 1.5 s always.
The plan was to take planning off the loop that serves Raft and the API.

## What really failed

`bench/large_site.py` was written to find out: five real controllers with the site of `gigawatt`, arrays behind real links for everything else, and the page open.
One run of each version, on 8 to 12 cores of a busy machine:

| phase | longest turn of a loop | elections | least time to a lapse |
| --- | --- | --- | --- |
| at rest, after a cold start | 0.23 s | 0 | 2.0 s |
| an event | 0.31 s | 0 | 2.0 s |
| recovery | 0.36 s | 0 | 1.9 s |
| a rolling restart | 0.45 s | 1, as asked | 1.7 s |
| **a site change** | **3.0 s** | **5** | **-3.0 s** |

So the guess was wrong. Pulses already covered rounds, and no raise came too late. A site change stalled the leader for 3 s, and then each successor in turn, since each learned that
the entry was committed only by leading. Two thirds of that was laying out 42,000 jobs afresh. With a booking, judging the change did the same once more.

## Taking the round off the loop

A round in an event, with `rated` scaled to 150,000 servers, took 142 ms: 43 to plan, 37 to observe, 19 to sample, 15 to apply the plan, and 28 for the rest.

| option | what it costs | what it would leave on the loop |
| --- | --- | --- |
| a planner process | A view is 90 MB. Pickling it took 40 to 98 ms, in rounds whose plans took 47 to 84 | all, and a second look when the plan is back |
| a fork for each plan | 54 ms to fork | the same |
| a planner thread | Not built. Views share caches that are not safe for threads, and the collector stops every thread | 70%, and that second look |
| the round in pieces | Not built. Entries that are applied between pieces need a new view, of 40 ms | 40 to 80 ms at a time |
| Raft and the API in another process | Not built. Every request needs the leader's view, so it would wait all the same | all |
| longer cover by pulses, and only the site change in pieces (chosen) | a leader that spins for ever is replaced in 1.65 s, not 0.9 | rounds |

A request therefore still waits for the round that it meets. So it does for the page's offer, which at 110 to 260 ms is the longest ordinary step at this size.

## Longer cover

The old 0.75 s left a successor time for two renewals. The new 1.5 s leaves time for one. A lease then lapses only if a step never ends and that server also loses a renewal.
A leader that is blocked gains nothing from patience, so the pulses' process stops after 0.75 s in which the main thread has not run.

Two other timers would have undone it. A peer closed a link after 0.8 to 1 s of silence, and a follower takes a closed link for a death. It now waits 2 s on a link that a controller dialled.
And a leader resigned if its relays had been unheard for 1.25 s, even if it had not been listening. Both were found by reading, not by a run.

## Long steps in a row

Then `gigawatt` ran on real agents, on virtual machines where the same steps took three times as long. One killed leader was followed by three more elections, and every lease lapsed.
Every test so far had been of one long step.

| what the logs showed | cause | now |
| --- | --- | --- |
| A leader stepped down 3 s into its term, with no rival. | The answers that it read after a step of 0.7 s were to a heartbeat from before it, so its own 0.6 s had run out. | After a stall it waits 0.3 s for a fresh answer, up to 1.5 s more in all. |
| Reads waited for 2 s. | A round that takes longer than its period is due again at once. | The leader rests for 0.15 s after work of over 0.25 s. With only the first change, a simulated row of such steps still cost a term. |
| All stores stayed away for 17 s, until the leader resigned for it. | They closed their links after 1 s. A new handshake had 1 s for all its turns, and each turn waited for a round. | Stores wait 2 s, and each turn has its own time. |

## A site change in pieces

| option | trouble |
| --- | --- |
| make the layout quicker | about 1 s would be left, on every controller, and it grows with the site |
| put off applying the entry | every later entry waits, and so does the grid |
| a draft that follows the live ledger (chosen) | the client must ask again, which it already did while room was being made |

The first version read 5,000 jobs in a draft's first step, as a small site's does. They are the largest gangs, and took 0.35 s. Followers came within 50 ms of the leader's 0.6 s of patience.

On overloaded cores they passed it, which cost two more terms. So for 15 s after a large site's change, a leader waits 1.5 s longer for its followers.

## Where it stands

| phase | longest turn of a loop | elections beyond those asked for | least time to a lapse |
| --- | --- | --- | --- |
| at rest, after a cold start | 0.25 s | 0 | 2.0 s |
| an event, with the leader killed as it accepts | 0.32 s | 0 | 1.5 s |
| recovery | 0.32 s | 0 | 1.9 s |
| a site change, beside a booking | 1.2 s | 0 | **-0.4 s** |
| a rolling restart | 0.56 s | 0 | 1.8 s |

That is one run. The event was answered in 0.63 s. Judging the change (0.9 s), taking it up (0.4 s) and sending rosters follow each other with few grants between. Judging in pieces would be next.

Two runs just before the last mend shared eight cores with each other and with other work, and both failed:

- One had three elections in its site change, 27% of its raises expired on the way, and some relay went 84 s past its grant in the rolling restart. The last was not traced.
- The other had its controllers slowed threefold on purpose, and reached term 17. Single steps took over 2 s, followers stalled for 1 s as they adopted the site file, and leaders resigned for want of relays.

So the limit has moved, and is still there: steps that are five times as long as today's at 150,000 servers are too long.

## The round's CPU

The profile is flat: no line takes over 2 ms of a round. Each change below was timed in the same pair of runs, so only the figures of single functions tell them apart.

| change | gain |
| --- | --- |
| the best moment for a lone rise, in one pass | 1.0 to 0.13 ms for each shape of the ripple |
| raises ranked by job, and no claim made for those that could not fit an empty book | by the profile, up to 4 ms a round in a recovery |
| versions counted by runs | by the profile, up to 2.5 ms a status |
| no new view for a read after a routine save | by the profile, up to 5 to 14 ms a status |

The first three leave the hash of all orders as it was. The last does at 12,000 servers and not at 150,000, probably because a save no longer voids the sum that confirms an event.

| mean round, with a third of the load shed; two runs side by side | before | after | target |
| --- | --- | --- | --- |
| `gigawatt`, holding | 92, 88 ms | 88, 79 ms | 50 |
| `gigawatt`, rising | 111, 108 ms | 106, 103 ms | |
| `rated`, holding | 11.7, 9.4 ms | 11.5, 12.7 ms | 8 |

Both targets are missed, and the differences are within this machine's noise. Only a round by unit, in place of by server, would halve it.
