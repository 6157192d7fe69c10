# Units: a job in many parts moves as one

## The problem

A job of the ledger's has at most 512 servers, in one hall. The Slurm adapter cut larger jobs into parts, and the leader took each part for a job.
A class, `Ties`, patched three figures afterwards: the price of a pause, the rung on a reserve's ladder, and the reported speed. Everything else saw independent jobs.

Once the plant could run a job across halls, tests showed what that cost. All of these failed before the change.

| site | what happened |
| --- | --- |
| a job with one server in each of 36 halls, swinging by 15% | The cover for swings was 22 kW, and the true swing is 33 kW. Power passed the bound, and rose by 0.12 MW in a second against a limit of 0.09 |
| a job in three halls, with a limit on one | Four servers were capped at 5,344 W, and eight stayed at 7,400 W although they could go no faster |
| the same, deep enough to pause it | Two of its six ranks were frozen, and four were left to wait for them |

## How to register 100,000 servers

| option | for | against |
| --- | --- | --- |
| one record | one id, one row in every list | A request, two log entries and every view of the job would hold 100,000 names, over a megabyte each. Finding a server's rank is a search of that list. Each server that is freed rewrites the record. It needs a new format |
| **parts with one `external` name** | The API, the log and the Slurm adapter already work so. No step grows with the size of the job | Lists show 200 rows for one job |

Only the second was built. A part has one hall, one type and one workload, which turned out to be useful by itself: all that is learned (draws, stops) stays by part, and
only what must be done together (caps, pauses, swings, rungs, raises) is by unit.

## The table

`Groups` is a partition of the servers. `Units` is one, holds a finer one (`parts`), and has each trait by unit. Where no unit has several parts they are the same object, so
an ordinary site pays nothing. Traits are stored once, at a job's first server, and are spread over servers only when something reads them that way.

Rows that stay put, with a free list, would make a renewal cost only the changed job's size. But then every user must skip dead rows, and a frozen view still needs its own copy.
Building the partition afresh takes 0.03 ms at 12,000 servers and 0.34 ms at 150,000, at most once a round, so it is built afresh.

`Groups.sum` was a `bincount`, which is slowest when neighbours fall in the same bin, since each addition waits for the last. Now one-server groups are gathered, and stretches of a gang
are added with `reduceat`. On the `rated` mix, by `timeit`:

| servers | `sum` before | after | `tally` of 5%, with `row[mask]` | with `compress` |
| --- | --- | --- | --- | --- |
| 12,000 | 27 µs | 13 µs | 6 µs | 5 µs |
| 150,000 | 411 µs | 181 µs | 134 µs | 64 µs |

If gangs are scattered at random the stretches are single servers, and `bincount` is kept.

## Mistakes on the way

- **A share of a unit is not its part in a hall.** A hall's ripple was first taken as each unit's pulse times its share of servers there. The simulator's oracle caught a bound 145 W too low:
  a unit can be sliced in one hall and not in another, when a server is cut off or while it is being released. Where a unit crosses a scope's edge, ripples and swings now come from that scope's own servers.
- **Watts outside the limited hall were counted as gained,** in the path for one-second deadlines. It paused a job of 12 servers where a job of one would have done.
- **The first rename missed a name inside a string,** so the table was never renewed. Lint and types passed, and the tests were run only afterwards.
- **Two expected jobs could claim one server,** and leave a group whose head belonged to another. The old table silently put such servers in no group, which left their swings and slices out of a floor.
  The new one crashed on it. `Groups` now refuses such heads, and `regrouped` gives the rest of the group a new one.

## What a very large site showed

A leader ran against arrays, with 150,000 servers in 25 halls, one job of 100,000 servers in 200 parts, a site event and a hall event. Both were accepted, and the job got one cap everywhere.
But single steps took up to 5.9 s, which is longer than a lease. Each job to be moved out of the hall was put to the schedule by itself, at two floors of the whole site each.
Like moves now share one answer, and a round stops after a few kinds. The longest step in the same run became 0.45 s. Both were on a busy machine.

Phases had the same fault as swings. Each small part of a job that is too large to slice still counted as a pulse, so later jobs were placed to fill gaps that would never come.
In a test with 20 such parts, the other jobs' ripple was 164 kW. With the parts judged by their sum it is under 28 kW.
