# Five rises that the ramp's book missed

**Problem.** Five random runs rose by more than the book had claims for, and two of them passed the limit. Each was a rise that no order marks,
which the book claimed only once it had happened. In each the leader already had what it needed to foresee it.

| seed | the rise | the rule now |
| --- | --- | --- |
| 51040344 | A large job's scouts were first read half way down an edge, and took half of the step for all of it. | Scouts finish early only if their readings began level for 3 s. Otherwise they watch a whole period. |
| 45000149 | A cut-off server whose cap had failed sliced its job, on top of raises that were ordered before it counted as silent. That made 116% of the limit. | It has a claim once its lease could lapse before a raise that is ordered now has landed. |
| 46030020 | Two paused servers had ignored a cap, and were resumed before its retry had settled. The slack covered only caps that fail twice. | First failures have a standing claim until the retry has settled. |
| 51000266 | The steps of many unregistered jobs met by chance, and passed the largest that their sum had shown. | They claim four deviations, as known jobs do, and that figure is logged. |
| 51040024 | A gang that was declared steady fell by 2 kW a server, stayed there for 14 s with no claim, and came back. | A job's own fall is a swing from its first reading. |

## First tries

- **Scouts.** The first rule asked that the top be held for 1.5 s. That missed scouts who are first read half way *up*, and a reading that stands for 2 s since a report was lost.
- **The failed cap** first counted after a fixed 1.25 renewals. That is right only for caps of 2 s. The time now follows from the lease and the ratings,
  so where caps take over about 3 s such a server always has its claim. The cost of that was not measured.
- **Retried caps** first went by when this leader saw each cap change, so a new leader knew of none. It now takes all to have changed as its term began.
  To hold resumes until the retry had settled was not built, since it would add up to 2 s to every short pause.
- **Unregistered jobs** first counted each server as a job of its own. For gangs of three that is 58% of the true deviation. Each server now also keeps the mean product of its change
  and the others'. The figure was also not logged, and a new leader under an event's caps could not have learned it again.
- **The undeclared swing** could have gone to the smoother, which had the step at 36 s and told the book at 62 s. But it watches only large jobs, and needs two rises, since it caps on what it finds. A claim costs less than a cap, so it may rest on less.

## What each costs

Each rule was compared with the commit before it, on the same seeds, chosen for having its cause. None of these runs failed. The samples are small, and a changed run differs by seconds either way.

| rule | runs | of them changed | mean recovery, s | mean offer, kW |
| --- | --- | --- | --- | --- |
| scouts | 14 of `--large` | 3 | 17.4 to 18.6 | 8.5 to 8.5 |
| failed cap | 14 with a stuck cap | 2 | 20.1 to 20.1 | 12.7 to 12.7 |
| retried caps | 14 with ignored caps | 8 | 19.6 to 19.7 | 23.3 to 23.5 |
| unregistered jobs | 14 with such jobs | 13 | 5.5 to 5.3 | 15.0 to 14.8 |
| undeclared swings | 20 plain | 0 | the same | the same |

Runs with unregistered jobs lasted 5% longer, from a cold start until they had healed.
Together the rules add about 0.4 ms to a round at 12,000 servers, under the profiler.

Afterwards 125 plain runs from seed 53401000 passed, and so did 20 of `--large` whose job understates its swing.

## What they do not cover

- A job's first rise above all that it has declared or shown has no claim. Nothing foretells it, unless the job is large enough to be scouted.
- A resume on which a promise to park rests does not wait for the retried caps' claim, just as it does not wait for a save's.
