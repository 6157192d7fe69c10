# The last checks of 0.6.0

All ran on a 32-core virtual machine that was busy with other tests.

## Drills

Each is one run on a fresh seed, at `6b8b6d2c`, on six or eight cores.

| scenario | result |
| --- | --- |
| `rated`, `halvard`, `gentle`, `giant`, `move`, `storm` | passed with the default `slice_gap_mw` |
| `rated`, `called`, `stacked`, `droop`, `blackout`, `follow` | passed with `"any"`. By their offers, the last five ask for more than [the default](worst-gap.md) gives |
| `portfolio` | stopped after 7 minutes on six cores, which it overloaded. It needs 16 |

## Records

A model tester who wrote none of the fixes made the checker. It records many clients of 21 real servers' daemons under faults, restores and stepped clocks, and holds the record to the promises.
Ten fresh seeds ran at `975370da`, with 44,360 calls, 523 faults, 99 windows, 102 limits and 8 firings. None broke a promise.

The first seven drew no firing at all, so the last three were told to sell reserves. The checker also makes notes of what is past the fault budget or under a stated caveat. The worst was a report that claimed 356 kJ where 299 were given, in a window that held a restore and five other faults. Power also rose once at 115% of the ramp limit, as the first jobs were launched.

## Sweeps

| commit | runs | failed |
| --- | --- | --- |
| `cedd79f2` | 638 | 11, six of them on bounds |
| `cf217c26` | 228 | 1, where the check was wrong |
| `975370da` | 361 | 6, one of them on a bound, by 1 W |

All six fail in the same way at `cedd79f2`, so none comes from the last fixes. They are untraced, and three are in `tests/known/plans`. So the fixes to the bounds show, but the share of failures has not fallen measurably. The aim was 3,000 runs with none.

In the last sweep 53 runs had a drill's guess of the baseline excused, and the named seconds checked instead. Seven had an offer excused, three a standing limit, and one each a response, a deadline and a delivery. About 2.5% of kept windows read `unknown`.

## The testers' scripts

Of the 134 scripts that showed this release's bugs on `7eb23891`, 131 ran at `cedd79f2`, without their controls. 121 passed, none failed, and ten did not reach their triggers:

| scripts | why | afterwards, at `3300512e` |
| --- | --- | --- |
| five on meter files | a contract must now list an operator's event under `called` | passed with that line |
| `control_off_returns_with_a_job_still_frozen`, `restore_disarms_a_reserve`, `later_reserves_erase_a_months_statement` | their set-ups failed, one for lack of CPU | the project's own former copies passed |
| `old_leader_promises_parking_that_new_agents_refuse`, `undone_raise_leaves_jobs_unsliceable` | they run 0.4.0 beside this release, which format 6 ends | not run |

## The leader's time

`python bench/leader.py --servers 12000 --scenario rated`, three runs of each commit in turn, on an idle 32-core AMD EPYC virtual machine. Each run drew its own seed, and both slice every job.

| ms | `7eb23891` | `975370da` |
| --- | --- | --- |
| a request | 12.4, 14.3, 11.8 | 14.6, 13.4, 15.8 |
| mean round in the event | 23.0, 21.6, 19.3 | 19.8, 21.3, 21.8 |
| longest step in the event | 15.1, 14.4, 10.3 | 8.5, 16.7, 17.3 |
| longest step in a new term | 26.8, 26.1, 20.4 | 34.5, 22.2, 18.3 |
