# Slurm up to 26.11, run and not only read

**Problem.** The adapter had run only on 22.05. A step under a step manager was killed at its `srun --time` in an event, and nothing was logged.

The release notes from 23.11 to 26.11 were read, with the tables of job states, node states and reservation flags in the source of 26.11.2. That release was then built, and the 34 tests with real daemons were run on it.
The run found what the reading had missed: the heterogeneous step below.

| found | harm | answer |
| --- | --- | --- |
| A step manager (24.05) keeps a job's steps, and squeue shows only `batch` and `extern` | the step is killed | ask each manager, as below |
| squeue names both parts of a heterogeneous step `1.0`, where 22.05 says `1.0+0` and `1.0+1` | only the first part's limit was lifted, and the second was killed | number the rows that share a name |
| A job that waits after an expedited requeue (25.11) is left out of `--states=PENDING` | it was never granted during a hold | ask for `EXPEDITING` too |
| Nodes read `deg` or `mix?` with one device drained (26.11), and `alloc@` before a reboot | no job was granted on them | they count as up |
| A waiting job may name several QOS (24.11) | it was asked for under none of their rules | it is asked for at their worst |
| A prolog needs no full path (23.11) | holds began 5 minutes too late | any value counts |
| A queued step has a number and no start (26.11) | none | it is left out |

The third to sixth rows were found by reading, and CI tests them only against fakes. The expedited job was also seen once on 26.11. Nothing changes for a node's Prolog being part of `CONFIGURING`, since `job_config_fini` does not extend the limit for it.

## Reading a manager's steps

The first guess was `squeue --steps --jobs=ID`. It shows nothing more: squeue always asks for every job and filters afterwards. Only `scontrol show step ID` reaches a manager.

| option | why not |
| --- | --- |
| Ask for every job in every pass | a process and two requests for each job, each second, and a dead node holds the pass for the length of a timeout |
| Never slow a job that has a manager | that is every job from 27.05 |
| Have `SrunProlog` mark steps with limits | it scales best, but fails silently wherever that prolog is missing or overridden |
| **Ask in threads, every 10 s, at most 100 a pass** | chosen. Past 5,000 such jobs a turn takes about as long as the shortest limit, which the manual says |

A step's limit is the only record of its loans, and slurmctld passes a change on after it has answered. So our own changes are written into the last answer, an answer that was asked for before a change is dropped, and a job's loan waits for its first answer.

## KillWait

With the default of 30 s, a job that needed 12 s to save was killed in its save, at a quarter of its speed. A warning would leave that so. To let a cancelled job run freely would break the event.
So under 120 s no job is slowed, as with a missing `OverTimeLimit`. Both are lines that the set-up already asks for.

## A reservation's end with no adapter

[Three options had been rejected](slurmctld-lends.md). `ResvEpilog` had been overlooked: slurmctld runs it at the real end, after any extension, and `ResvOverRun` leaves it minutes to work in.
The prolog's script now serves as that too. A job in a reservation is slowed only where it is set.

One mistake cost three tests on 26.11, and was first blamed on that release. A trigger begins with no file open, and a new `>/dev/null 2>&1` then broke the script on both releases. It had passed whenever it was traced, since the trace opened a file.

## Comments

One unknown key made a whole comment void, and so lost a `pause=never` beside it. Each key now counts alone. A `pause` that cannot be read counts as `never`: its owner could have asked for that, and nobody writes the key to get the default.
