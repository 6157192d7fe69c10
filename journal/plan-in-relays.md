# Planning when the event arrives, or a plan held in the relays

A 1 s event spends its time on a quorum check, admission, a plan, a table for each relay, the push
to agents, and 0.2 s for a pause to settle. A plan held ready takes the first four off that path.

## What was built

Commit 46acd1c has it, and c6fcf52 removes it. Once a second the leader ranks the pausable jobs by
value for each watt, and works out the firm drop at each rung, with cover for silent servers. A
relay gets its servers' rungs when they change, and every 10 s. An event then needs one number for
each relay. The ladder holds only pauses: an event with time for caps has 2 s of settling to wait
for anyway. It fires only for a site-wide event within the standing offer, with no other open.

| way | on a request |
| --- | --- |
| `plan` | Today's: admit, plan, send tables. |
| `level` | After the quorum check, send the level. Admit. The next round corrects it. |
| `trigger` | Send the level before the quorum check, as a first shot. Then admit and plan as usual. |

All figures are from `bench/ready_plan.py` in that commit.

## Real processes, 12,000 servers

`real` asks one cluster for 6 and 20 MW in 1 s, taking the ways in turn. Times are medians in ms from
the client's request, by the plant's stamps. The plant steps every 50 ms, which blurs the time to
target. The 32-core machine was shared. The first figure is from four events each at a load of
about 25. The second, with the worst in brackets, is from 15 each at loads of 30 to 200, before the
commit was rebased from bf21dd0.

| | first pause | last pause | at target |
| --- | --- | --- | --- |
| 6 MW, `plan` | 16; 29 (76) | 62; 115 (327) | 199; 202 (287) |
| 6 MW, `level` | 6; 10 (21) | 51; 100 (357) | 181; 186 (270) |
| 6 MW, `trigger` | 4; 8 (18) | 92; 146 (504) | 154; 186 (214) |
| 20 MW, `plan` | 16; 33 (60) | 104; 226 (403) | 252; 309 (391) |
| 20 MW, `level` | 4; 10 (22) | 58; 191 (439) | 227; 279 (339) |
| 20 MW, `trigger` | 4; 7 (15) | 71; 208 (695) | 229; 293 (489) |

The last order of any kind came after 1.0 to 1.3 s in every way, since backstop caps wait for a
renewal. At 6 MW `trigger` finishes pausing later than `plan`, because the leader's plan adds about
80 servers in a second wave. The first event on each fresh cluster, always a `plan`, paused 4,300 to
5,700 servers where later ones paused about 3,500. The cause was not found.

## The leader's cost

`steps` times one controller's CPU, with fake relays whose servers obey at once and a fleet that
does not change. So it leaves out encryption and the quorum's round trip, and it is the ladder's
best case. Medians of five runs at 12,000 servers and three at 120,000:

| | 12,000: `plan` | `level` | `trigger` | 120,000: `plan` | `level` | `trigger` |
| --- | --- | --- | --- | --- | --- | --- |
| to the last relay's order, ms | 12.8 | 0.3 | 0.2 | 55 | 0.7 | 0.7 |
| the request's whole step, ms | 13.8 | 4.5 | 13.5 | 56 | 15 | 57 |
| those orders, kB | 432 | 0.4 | 0.4 | 4,324 | 4.4 | 4.4 |
| standing CPU, cores | 0.021 | 0.025 | 0.024 | 0.064 | 0.079 | 0.076 |
| standing grants, kB/s | 1.5 | 11 | 11 | 15 | 111 | 111 |

The full tables still follow a level, as the backup for a relay that missed it. On bf21dd0, before
planning was made cheaper and on a busier machine, `plan` took 164 ms at 120,000.

## Delivery

`sim` runs a 1 s event at 1,200 servers. `fast` cuts off 5%, and kills a relay and the leader. Every
run kept every promise.

| delivery, work lost | `plan` | `level` | `trigger` |
| --- | --- | --- | --- |
| `fast`, seed 13251 | 136%, 11.4% | 136%, 11.4% | 136%, 11.4% |
| `fast`, seed 19605 | 137%, 12.0% | 128%, 10.7% | 137%, 12.0% |
| `fast`, seed 28528 | 124%, 13.7% | 124%, 13.7% | 125%, 13.7% |
| a `mixed` fleet | 108%, 2.99% | 109%, 2.97% | 109%, 2.94% |
| a `precious` fleet | 104%, 0.95% | 104%, 0.93% | 104%, 0.94% |

On bf21dd0 the ladder lost one to two points less work on all three `fast` seeds. That was not its
speed. The leader's bridge then asked for half as much again on its second pass, and paused too
many. Once that was changed, two of the three gaps closed.

## The choice

Plan on arrival. The ladder reaches the target 15 to 45 ms sooner at 12,000 servers, and saves 55 ms
of the leader's time at 120,000, out of a second. Most of the time is the push and the pause itself,
which it does not touch. Its standing cost is small, but it is a second planner and a second way to
order a server, it sheds before admission, and halls, overlapping events and new leaders still need
the first. It would be worth another look for a deadline under 0.5 s, or well past 120,000 servers.
