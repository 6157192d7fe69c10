# Format 6, and the end of running beside 0.4.0

**Problem.** Format 5 was released at 7eb23891, and several fixes need new fields and entries. Format 5 had itself grown between builds that all called themselves 0.5.0,
so that a rolling upgrade from one of them stopped its controllers. Nothing pinned it.

## What pins format 5

`model/format_5.json` and `tests/formats/0.5.0` come from the code of 7eb23891. Following the old recipe would have left holes:

| hole | now |
| --- | --- |
| The roots from which types are listed lacked a fleet's log, the arming of relays, and messages about members. The codec would have dropped or refused all of those during an upgrade | They are roots |
| Tables that are packed as bytes pass no codec: graces, ceilings and an event's seconds | A test pins their columns |
| The checksums of a site and of an assignment are taken over today's types, so a new rating would make two releases disagree | A test pins both for one site |
| The stored data had none of format 5's features | It has reserves, standing limits, schedules, teams, tenants, the leader's notes and a fleet's log |

As a trial, a field was added to an entry, to the snapshot and to an `Arm`, and a kind to the entries. The layout tests passed, and format 5 dropped the entry's and the arm's field and refused the kind.
With an old field's type changed, they failed.

## Reading format 4

The ledger used to ask the state's format for two of its rules. That worked only while a state could be in format 4. A snapshot of format 4 now becomes one of format 5 as it is read,
so those rules go by each entry's own format, and `last_sampled` follows the last job for as long as old entries come.
Otherwise a controller that replays an old log would charge teams and note vacated servers where its peers on 0.5.0 do not.
`test_same_ledger.py` has 0.4.0 write eight logs, and compares this release's reading with that of 0.4.0 and of 0.5.0.

The other option was to keep format 4 writable, and only refuse its daemons. That keeps every gate in the leader for a state that lasts until the first raise, so it was not taken.

## What went

The leader's gates on format 5, its older message to followers, the task `LendTime`, the Slurm adapter's wait for tenants, and format 4's codec.
Three stated limits held only while format 4 was in use or a guard of 0.4.0 ran, and went with them.
An agent still adopts a rank that 0.4.0 began, since that is stored data.

## A wrong guess

`test_those_jobs_are_then_measured_themselves` began to find 39 of 40 jobs measured, which looked like a job that the migration had lost.
7eb23891 does the same once it starts in format 5. Caps are then timed before stops are, one job has begun a 285 s save by then, and it is measured 4 s after that ends.
