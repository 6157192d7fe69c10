# A root and cells

A site of several cells runs in the simulator. It has no daemons yet, and a site of one cell still has the single leader.
[What works](#what-works), [what does not](#what-does-not) and [the next steps](#next-steps) are at the end.

## The problem

One thread does all of a site's work for every server. These are the CPU times of one leader in an event, in ms, on a busy machine (`bench/leader.py --scenario rated --stages`):

| servers | a round | a 1 s request, until its orders | confirming it |
| --- | --- | --- | --- |
| 16,000 | 32 | 31 | 11 |
| 150,000 | 237 | 182 | 110 |
| 300,000 | 527 | 276 | 184 |

At 300,000 the look takes 131, the plan 130, the sample 99, applying orders 51, the load keeper 43 and the jobs 35. Every stage is linear in servers, so metering and jobs had to leave the root, as well as the governor.

## The options

**What a cell is.**

| option | its cost | |
| --- | --- | --- |
| Cut `control` in two, between commitments and the governor | About 13,000 lines move, and nothing runs until all have. Jobs, copies and metering each need messages of their own | not taken |
| Make each cell a site with its own log, under a fleet | No new code. But each cell needs three processes with disks, an answer waits for two logs, and an offer loses the largest site | not taken |
| A cell is today's leader on a part of the site. Its ledger is a stream in the root's log | 930 lines for the cell, and 2,270 for the root. Plans, bounds, jobs and paths are used as they are | taken |

**What the root's gate runs on.** It cannot call a cell and wait, since it has other requests and a log to serve.

| option | its cost | |
| --- | --- | --- |
| Tables of floors, which the cells send | They are up to 0.5 s old, and a booking beside others needs a floor for each part of the agenda | used only as hints |
| Ask every cell first, and then order | Each answer has one more round trip, and one more look in each cell | used when the hints show no room, and for offers |
| Divide by the hints, and let each cell's own gate judge its share | A wrong hint costs a second try. The gate stays synchronous, in the cell | taken |

So a hint never makes a promise. A booking is accepted when every cell's gate has passed its share, and an urgent event when the levels that the cells' servers have confirmed add up to the target.

**Where jobs live.** A job belongs to one cell, and its entries are in that cell's stream. The root knows each job's home, and passes requests on as *errands*.
To schedule at the root would need its servers' state there, which is an array by server again.

**How a cell learns its ledger.** It proposes entries in its reports, and budgets tell it how many are logged. A standby gets the same entries, or a snapshot if it is far behind.
The root applies them too. It could keep them as opaque bytes, but then a cell would have to log its own snapshots. Those reach 8 MB, and an entry may have 4.

**Where shares live.** They could be events in the cell's ledger, as a fleet's shares are in a site's. Then each change of a level would take two commits, and the two ledgers could disagree. So the root logs one split, and shares travel in the budget.

## The messages

There are two, in `model/budgets.py`. Each has the whole state that its sender wants known, so any may be lost, repeated or late.

| `CellBudget`, from the root | `CellReport`, from a planner |
| --- | --- |
| its term, the cell's epoch, and whether this process plans in it | its boot, its epoch, and whether it reaches its relays |
| the age of the root's last quorum, and the calendar | a stamp, which the budget quotes back |
| the *shares*: for each a window, a baseline, a firm level and a present level | for each share, the level that its servers have confirmed, or its gate's refusal |
| asks for quotes | quotes: a baseline, and floors in terms that add |
| the cover's threshold, its part of the ramp, and whether another cell is held down | its *supply*: load, floors by deadline, watts by price, free servers, and what it needs of the ramp |
| entries of its ledger | entries to log |
| errands, and jobs to hand over | their answers, and each second's power |

A share does not say which product it serves.

## The rules

- **A cell is never ordered over its logged level, and levels are logged only once they are held.** To move watts, the root tightens some cells, waits for them, logs, and then loosens the others. A new root therefore changes no order.
- **A budget is a lease.** Servers' leases count from the root's last quorum, so a planner that is cut off from the root stops renewing them.
- **An epoch is logged before its planner acts.** Relays and stores take it for a term, so they fence an old planner with no new rule. The log takes a cell's entries only in their epoch.
- **The fault budget is the site's.** The `k` largest losses come to at most `k·t + Σ max(loss − t, 0)`. Each cell sends that sum for 257 values of `t`, and the root picks the best. While bookings are open `t` is pinned, since each cell's gate guards its own term at that `t`.
- **A share has two levels.** The *firm* one is guarded by the gate, and written into leases. The *present* one is what the root moves as faults and prices ask.
- **A cell that has not answered in 0.15 s counts at its bound,** unless there is time for its failover. The root asks the others for more, and refuses if they lack it.
- **The ramp is leased.** A cell has the part that goes with its size, and lends up to half of it. A loan is passed on only when the lender's rises have had time to land.

## Where the code is

| package | holds |
| --- | --- |
| `control/budgets.py` | `PlainLimit` and `RoundBudget`, which are all that the governor, the plan and the ramp see. `Leader.budget()` makes one for each round |
| `model/cells.py` | the layout, the part of a site that a cell gets, and the layouts that are refused |
| `splitting` | `market`, which divides a target at one price and came from `fleet`; and `cover` |
| `cell` | `core` reports, stands by and takes office. `leader` overrides `budget()`. `gate` takes shares, `supply` makes hints and quotes, and `seat` stands in for the log |
| `root` | `ledger` and `replica`; `cells` and `contact` for epochs and budgets; `inquiries`, `floors`, `deals`, `division` and `promises` for an event's life; `answers`, `offers`, `status`, `errands` and `handler` for requests; `recorder` for verdicts, by `judging/sums`; `ramp`; `job_homes` |
| `wattlease_lab/backends/simulated/cells` | the cluster, its random plans, and its oracle |

Import-linter holds that the governor sees only plain limits, and that `root` and `cell` share only messages.

## What was measured

**One cell behind the budget** gives the same orders as before, on 14 seeds of seven kinds. So does a site of one cell with all of this code present, on seven of them.

**With arrays for servers** (`bench/cells.py`, the rated scenario, one seed, a busy machine), the hottest 5% are cut off and a 1 s event is asked for. Then the root is replaced, and then one planner. No lease lapsed.
These are each process's own CPU times. Messages are encoded and decoded, but take no time on the way.

| | 150,000 in one cell | 150,000 in 10 | a million in 63 |
| --- | --- | --- | --- |
| the root, for an answer | 3.6 ms | 7.1 ms | 40 ms |
| the slowest cell, for an answer | 406 ms | 50 ms | 67 ms |
| the same, from its share to its orders | 158 ms | 22 ms | 33 ms |
| the slowest cell, for a firm offer | 595 ms | 74 ms | 102 ms |
| the slowest cell, in an event | 1.3 cores | 0.28 | 0.33 |
| the root, in an event | 0.02 cores | 0.03 | 0.17 |
| the root's longest step in an event | 2 ms | 6 ms | 33 ms |
| a new planner's longest step | 907 ms | 135 ms | 109 ms |
| the offer for 1 s | 249.8 MW | 247.3 MW | 1,649 MW |
| the offer for 60 s | 279.0 MW | 278.2 MW | 1,855 MW |

The root's time is linear in cells, at about 0.6 ms for each in an answer. Ten cells cost 1% of the quickest offer. The run at a million takes 12 minutes and 29 GB.

**In the simulator,** a site of 42 servers in three cells offers 58.1% of its baseline in 1 s, where one leader offers 63.6%. Each small cell keeps back its own margins. For a booking both offer 71.9%.

About 65 random plans have been played, each with two or three cells and 40 to 64 servers. That is far too few to call the design proved. Four bugs were found and fixed, and one failure is open.

The oracle checks at every step that the logged levels, and the levels by which the cells govern, add up to the target or less. Every 1.3 s it checks that the cells' terms cover the site's true worst 5%. It also checks that an epoch has one planner, which is not renewed after its successor has begun.
The usual checks of power, ramp, leases and jobs judge the whole plant.

| found by | what was wrong | now |
| --- | --- | --- |
| seed 4 | A new planner made a supply before its first look | It waits for the look |
| seed 21 | Jobs waited in a full cell while another had room | A job that has never run is handed over |
| seed 37 | In a hall's event, the other cells' baselines took in seconds that the held cell's left out | The budget says when another cell is held down |
| the bench | A root whose term had ended numbered one more budget in the next term, so the cell ignored the new root | A root's term is fixed when it takes office |

**Open: seed 63.** A request for what had just been offered was refused, with 1.1% less on offer. Between the quote and the share, one cell first measured that its throttles leave 2.8% of a job's draw, and its floor rose by 1.6 kW. No accepted event was missed.
A quote is made from the last round's view, while a gate takes a new look, which widens the gap in which this can happen. Whether one leader fails in the same way has not been tried.

## What works

`wattlease simulate --cells` runs these with the real root and cells:

- Events of the site or of a hall, urgent or booked, with amendments, cancels and stacked programmes. Their offers, previews, traces and verdicts, and the status.
- Our own jobs, with checkpoints, and requests about jobs and servers.
- All 5% in one cell. A planner that is killed, paused, cut off from the root or cut off from its relays. A whole cell that is lost. A new root. A booking with no root and no planner.

## What does not

**Refused, with a message that says so:**

- Mandatory orders, events of a rack, row or feed, reserves, standing limits, schedules and a fleet's shares.
- Users' and fleets' tokens, teams, changes to the site, the power series, the history and statements.
- Sites with a minute's ramp limit, a hall's fault budget, scopes or feeds, shadow mode, a site meter or another scheduler.
- Moving a job to another cell. No job spans cells, and one that has run stays in its own.

**Missing, or worse than under one leader:**

- Cells park no jobs, and switch no servers off. Traces and previews have no costs for jobs or teams, and there are no timelines.
- A cell that is lost before it has confirmed a share counts at its peak, though its leases will take it to its safe level.
- Margins for swings, meters and failed caps are added cell by cell, and are not pooled.
- Rules for one job use its cell's usual part of the ramp. Random plans multiply the site's ramp by the number of cells, so they do not try a ramp that is tight for a cell.
- An event that starts later, but is due within the lead for a failover, is shed for at once.
- The root does not deal with a step of the calendar, or with load that ends between an offer and its request.
- The paths of a hall's booking cover for the cell's own 5%, and not the site's.
- If an amendment comes just as a cell is stuck, the root makes up for that cell about 0.5 s late.
- Any change sends a cell all of its shares, and the root encodes a new planner's snapshot on its own thread.
- The oracles of the envelope, the load and the ramp's book do not run in cells. Random plans leave out `parking`, `site_meter`, `spread_jobs`, `shared_servers` and `larger_budget`.

**Debts in the code:**

- `CellLeader` inherits from `Leader`, and leaves its desks idle. `cell/errands.py` casts its seat to a `Node`.
- Events are answered twice: by `control/events` (4,060 lines) and by `root`. Nothing has been deleted.
- The new entries and messages are in no format number.

## Next steps

1. Settle seed 63: a quote for a deal should take a new look. Run the oracles of the envelope, the load and the ramp's book in each cell. Sweep a few thousand seeds, with the site's own ramp.
2. Split `Leader` into the round, which a cell needs, and the desks. Then `CellLeader` inherits nothing idle, and the cast goes.
3. Close the gaps that touch a promise: a hall's paths, the calendar's steps, the amendment's 0.5 s, and a lost cell's safe level.
4. Make mandatory orders, standing limits, schedules and a fleet's shares into deals. Each is a list of windows and targets, which `Deal` and `Division` already take. Reserves come last, since each cell must arm its own relays.
5. Bring the tree, the site meter and the minute's ramp to the root. A scope inside one cell stays that cell's, and one that spans cells is a division that never ends.
6. Send costs and lost time with each second, and port the rest of the requests. Let cells park.
7. Run a site of one cell as a root with its cell in the same process, and delete `control/events` and the root's half of `control/requests`. The lines come back only here.
8. Add the daemon, the site file's cells, enrolment and the runbook, and raise the format.
9. Delete rounds in pieces, head starts, late plans, `is_large`, `takeover_s` and drafts. A large site needs them until step 8 is done.
10. Add jobs that span cells, and pool the margins.
