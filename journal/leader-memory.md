# What crosses a change of leader

## The problem

A new leader must never be bolder than the old. But the rule lived in thirty files, and several things began empty, or were guessed from their side effects.
No miss had been traced to them. Tests written for each showed three wrong answers:

| the old leader | its successor |
| --- | --- |
| had granted Slurm all the room under a booking, and refused more | granted it again 2.5 s later |
| knew that five servers would not power off | knew of none |
| offered no reserve just after an event, since the baseline was still low | offered the whole of it |

The last was found only by listing every attribute of a live leader, and asking of each what an empty one would allow.

## Options

| | for | against |
| --- | --- | --- |
| send it to the followers each second, as recent power is | no entries | unacknowledged and not on disk, so it is lost just when it matters |
| start at its worst | nothing to store | for failed shutdowns the worst is that no server can be switched off, which would void bookings at each election |
| log it | exact | an entry, and a commit before the answer |

Each thing got the cheapest of these that is safe:

- **Logged:** what was parked or switched off for which event, Slurm's grants, and failed shutdowns. The leader's copy counts at once, and each round logs whatever the ledger lacks, so a busy log loses nothing. A grant is answered only after its commit.
- **Rebuilt:** the low power of the last ten seconds, from the seconds that followers have anyway.
- **At its worst:** Slurm's backlog is paced as if the last recovery took its longest. Under a limit, no start is granted for up to 12 s while an inherited grant may be unseen.

While format 4 is in use the log has no place for these, so the old guess about parking stays until the upgrade is over.

`control/memory.py` has the list, and a test fails if a part of a live leader is missing from it. The test checks that each part is named, and not that its row is true.

## What is still forgotten

- A window's credit: how far its mean has been under or over the aim. A new leader does not repay the last one's debt.
- The load that a quoted offer counted from. An offer that is taken across a failover is judged on the load of that moment.
