# A live inventory

## The problem

A server's number was its row in the site file, and its relays followed from the row. One more server renumbered the
rest, so controllers, relays and agents had to restart together, and the site fell to its safe caps.

## Identity

Keys, jobs and the log already knew a server by its name, so the name is its id. Numbers for arrays and digests last only
as long as an inventory. The leader sends a relay its roster when the relay's digest names another. A relay starts with the
roster of its own file, so a failover sends none, and a relay that restarts during an outage still keeps tallies.

## Applying a change

| option | why not |
| --- | --- |
| resize the leader's arrays in place | every part of the leader keeps its own, and each would need a second way to be built |
| a new `Leader` in the same term | it would not know of entries that were appended and not yet applied |
| resign | the site waits for an election timeout |
| stand again at once (chosen) | |

These were reasoned about, not built. Followers vote at once for the leader that they follow. With 12,500 servers on real
daemons, the leader took 31 ms from building the new inventory to standing, and 2.4 ms more to win.

`python bench/inventory.py` added 500 GPU servers and a relay to 12,200 and removed 200, during a 6 MW event, on a
32-core machine whose load average was 65 as it started. The command took 1.0 s and no lease lapsed. Against a target of 32.27 MW, the plant's
meter had a mean of 32.17 MW and a peak of 32.49 MW.

## One entry

The entry holds the whole inventory, by columns and compressed, so a change is atomic and a repeat does nothing.
CPU time for numbered names, each with its own IP address, and no jobs:

| servers | packed | to judge: unpack, check, compare | to apply: list, unpack, compare, arrays, digest | all rosters |
| --- | --- | --- | --- | --- |
| 12,000 | 56 kB | 27 ms | 41 ms | 15 ms |
| 100,000 | 471 kB | 152 ms | 221 ms | 74 ms |
| 498,000 | 2.4 MB | 920 ms | 1,275 ms | 383 ms |

All of it runs on the heartbeats' loop. At the largest size that is longer than an election timeout, and with jobs it may lapse
leases. Changes in place of a whole inventory, or a thread, would be the next step. The site file is packed as a
controller starts, so its adoption costs only the listing of names.

## What is refused, and why

- **Relays of a reporting server.** Its key is for two relays. A new key sent in a lease would pass through a relay, which could then
  speak for the other. For the same reason `site apply` notes the pairs beside the site file, where `keys issue` finds them.
- **Removing a server that is on, near an event.** It would go on drawing, uncounted, and that would look like a drop.
  Outside events, its idle power is taken out of the recent baseline.
- **A safe cap under an earlier `min_cap_w`.** An agent with an old file and an empty disk starts at that cap, and nothing can tell it sooner.

A placement may be logged just before or after a change. The ledger ignores whichever comes second if they do not fit,
since no controller can lead a ledger that names what its inventory lacks.

## Wrong guesses

- The first test added 4 servers to 42. Their verdict was `unknown`: while they booted, a tenth of the site was
  silent, past the fault budget, so readings could not bound the power. That is right, and the manual says to add less than 5% at a time.
- Comparing digests to tell whether adoption changed anything began a needless term, since 1150 and 1150.0 encode differently.
- If every controller restarts with an unfit file before its disk records that the adoption was committed, they take about 5 s to elect a leader.

## Host ranges

No library reads old site files the same, so `hosts.py` stays. ClusterShell 1.10.1 sorts `b,a` and `n[3,1]`, which would move
servers to other relays and part them from their `hosts`. python-hostlist 2.3.0 refuses `n[1-500000]` and `n[1 - 3]`, and is under
the GPL. Both read `a b` as one name.

## What an independent check then broke

- **A lowered safe cap was believed before any agent had it.** Servers cut off 0.2 s before the change were not yet
  silent, ran on at the old cap, and an event was missed. Counting each server at the old cap until it reports would
  need that state in the log. Lowering a safe cap is rare, so it is now refused while the type's servers hold jobs.
- **Each change begins a term, and each term restarts checkpoints.** One change every 2 s kept an event from parking
  anything, and it was missed by 8%. Changes are now refused in the 15 minutes before an event that needs parking.
- **A refused change was applied later,** from a copy in a frozen controller. It now goes only to a controller that has
  just answered. That narrows the window and does not close it. Amendments had the same fault, and there it is
  closed: the log keeps the name of each refused attempt.
