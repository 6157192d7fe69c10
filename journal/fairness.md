# Fairness: who pays for the next event

## The problem

On a site of 150 servers, five limits of 300 kW fell on the same jobs. Each was due in 10 s and held for 15 s. About 30 of the 42 equal `finetune` jobs
are sliced each time, and lose 22 s. The rest are capped, and lose 5 s. What chose them was a fixed tie-break and each server's meter, and neither changes
between events. Any user could also escape, with a weight of a billion or `pause = "never"`.

If 30 of 42 are sliced in each of five events, some job is sliced four times. So the best that turns between events can do is about 1.1 times the mean.

## What was built

A job's pause price is multiplied by `exp(0.2 x + 0.1 y)`. Here `x` is how far its own loss is over the mean of its workload, as a share of that mean, and `y` is the
same for its team's recent loss for each server. Both are clipped to a half. The two factors were the first ones tried, and were not tuned.

`python bench/fairness.py`, by the plant's true progress, with one run of each. No run broke a promise.

| seed, and time between events | worst `finetune` job over their mean, before | after | server-seconds lost by all jobs, before | after |
| --- | --- | --- | --- | --- |
| 1, 25 s | 1.38 | 1.11 | 4,036 | 4,042 |
| 2, 25 s | 1.40 | 1.14 | 4,020 | 4,030 |
| 3, 25 s | 1.38 | 1.11 | 4,012 | 3,992 |
| 1, 10 s | 1.39 | 1.12 | 4,048 | 4,011 |

All those jobs are in one team, so that is the gain of `x` alone. `y` has a test, and no measurement.

The ratio is among equal jobs. The 60 `dense-solver` jobs lose next to nothing, before and after, since they give few watts for their work. Against the mean of all 108
jobs the worst is 2.8 times, and was 3.4.

## Choices, none of which was measured against its alternative

| choice | instead of | why |
| --- | --- | --- |
| Tilt only the price of a pause | raising a job's weight | A weight also moves caps, which equal jobs already share evenly |
| Compare within a workload | with the whole site | A site's mean would tilt whole workloads against each other, which costs work |
| Count between events, and hourly under a limit | all the time | Each change of places is a fall and a rise under the ramp. It also leaves a first event of under an hour as it was |
| A new leader under a limit counts nothing | rebuilding the old leader's favours | Paused jobs already tend to stay paused, so nothing needs to be logged |
| Add up the costs that traces already log | an entry of its own | No byte is added for an event. Standing limits have no trace, and log every 5 minutes |
| The team is beside the job's spec | in it | Released clients refuse a spec with an unknown field, and every Slurm job would have had one |
| Terms bind users' tokens, and are strict by default | binding every token | That role is new, so no released program breaks. An operator can change the terms anyway |

With 50,000 jobs on 150,000 servers, in a ledger built by hand, five timings each on a busy machine: adding one entry's losses takes 9 to 11 ms, counting the
favours 13 to 18 ms, and listing the teams 20 to 29 ms. A standing limit that slows all those jobs logs 600 kB in each entry, which is 2 kB a second.

## A wrong guess

A run with one event was expected to replay exactly. Four of six did not, though no decision had changed. Answers and entries had grown by a few bytes. A lane is
charged by the size of its answers, and the log is compacted by its size, so timings moved by a fraction of a millisecond. With those two switched off, old and new
code gave the same orders in all four. So even a longer message re-rolls the simulated tests.

## Left

- A shared server's loss goes to one team, since the ledger holds it as one job.
- A Slurm comment or a pod's annotation can still refuse pauses. The site file bounds those, and a team's terms do not.
- Parking and a reserve's ladder do not take turns.
- The simulator's random runs have several teams only with `--teams`.
