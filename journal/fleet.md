# One promise across many sites

## The problem

An operator with several sites had to split an event by hand. If one site accepted and another refused, the split had to be done again against the deadline. Nothing covered for a whole site that was cut off, or that lost its controllers.

One cluster stretched over all sites was ruled out from the start. Leases would cross the long links, so a cut of 5 s would cap every remote site.

## Hold, then promise

Each site logs its share before the fleet accepts. This is two-phase commit in which being prepared already does the work, so no message after the acceptance is needed. The price is that a site which is cut off may shed for an event that was refused or cancelled.

The ordinary event API could not be the protocol. A cancel that overtakes its event finds nothing, and the event is then accepted. So one message, `SetShare`, carries the whole wanted state and a version, and a site remembers a release.

## What a share is

| option | what follows |
| --- | --- |
| One event at the site, whose curve each version replaces | While an amendment is undecided, the site must hold the lower of two curves. That can have a gap, or be deepest in the middle, and a site admits and confirms only the last part of a curve. It would have needed a second kind of admission. Not built |
| **A set of holds, each a plain limit that never changes** | Limits at a site already overlap by taking the lowest. To tighten is to submit an event, and to loosen is to cancel one |

With holds, one exchange serves for acceptance, amendments, giving cover back, moving shares and mending a withdrawal. Holds cost a site one more event in its list for each move.

The first design had a new leader write every share again in its own term, and log a refusal for each open one. That would be 25,000 writes at each failover, for 500 bookings at 50 sites. It is not needed if a leader relies only on holds that it made itself, or that the log has needed all along: no earlier leader can release either kind.

## Where cover is needed

Cover for every event would have made short deadlines nearly worthless, since a site without controllers takes 9 s to reach its safe caps. But a site sheds for an urgent hold, and has its servers confirm, before it answers. After that no loss of controllers can raise its power. So only unconfirmed holds are covered, and those start at least 9.75 s before they are due.

A small fleet can therefore offer less for a long deadline than for a short one. Two sites of 96 servers offered 358 kW in 10 s, and 263 kW in a minute.

## The split

Each site reports what it would draw at up to 48 prices, from its own planner. The fleet finds the one price at which the sum meets the target, for each of 17 amounts of cover, and takes the cheapest.

The table has the work lost, by the plants, in a drop of 40 kW from three simulated sites of ten servers. Each cell is one run.

| the sites' weights | equal limits | one price |
| --- | --- | --- |
| 1, 1, 1 | 13.9% | 13.9% |
| 1, 3, 10 | 13.9% | 5.6% |

One split of 50 made-up sites takes 0.4 ms of CPU, or 0.9 ms with cover. Those are medians of 20, and the worst took 2 ms. Beside a round trip of 80 ms, that leaves nothing to gain.

## The five rules

Each rule was weakened in turn, in the real code (`tests/fleet/planted.py`), and run on random fleets from seed 1.

| weakened rule | first seed that caught it |
| --- | --- |
| Loosen before the commit | 2 |
| A hold expires while in doubt | 3 |
| Shares have no version | 12 |
| Release on a timeout, before the outcome is logged | 15 |
| A leader counts on a hold that it has only seen listed | none, in a short sweep |

The last needs a dead leader's holds, a late release of them, and a client that asks again between the two. `tests/fleet/test_rules.py` has one written schedule for each of the five, which breaks the promise with the rule weakened and keeps it otherwise.

## What went wrong

- **Mending eased an event past its target.** A booking had been accepted with one site silent, and so with no cover. The rebalancer took the lack of cover for a shortfall. It found the target and its cover out of reach, and aimed for the lowest total *with cover*, whose limits added up to more than the target. Seed 50 of the first 60 found it. Only the sum of the limits now makes an event short, and a new split that is further from the target than the old one raises an error.
- **An offer was refused a tenth of a second later,** in the same run. The fleet's baseline moves in steps, at each poll, and it had slipped by 0.29% against 0.2% of slack. Sites keep slack in their own offers for just that, and the fleet had treated their floors as hard. It now tries that slack before it refuses.
- **A withdrawal of every share went unnoticed.** The site was then untied, as a restored one is, so the fleet sent the hold again for ever. The site neither took nor refused it, since it had a cancelled event of that id. It now says so.
- **Cover came back after 11 s instead of 4.** The first site to reach its limit started a move with the long handover. A split that asks no site for more now always takes the short one.
- **A restored site only stopped raising.** It still let another scheduler start jobs, and told its agents that nothing was promised. Reading the code found both.

## Holds that stop counting

The protocol proves that each site has *logged* its hold. A second reading asked when a logged hold still does not do its work, and found four cases. Each has a test in `tests/fleet/test_shortfalls.py` that failed first.

| case | what happened | the rule now |
| --- | --- | --- |
| A site's calendar moves after a booking | Skew was checked only as a hold was made. With a site 30 s behind, the event was missed. Its seconds bore the same wrong times, so the verdict was `kept` | A hold counts only while its window, by the skew that is measured now, may still contain the fleet's. Seconds bound nothing if they come from a site that is skewed, or from a trace in which the site saw a step |
| A share is withdrawn while a deeper target is still to apply | The rebalancer looked only at the window from the newest split on. It mended that, an hour away, and left the present hour short with no alarm | Every stretch from now on is added up |
| A site revokes the fleet's token | The manual tells an operator to do that before withdrawing. The fleet took it for a cut link, and went on counting on the holds | A site that answers, but turns the fleet away, counts at its peak |
| The holds that mend an event are not yet due | Status showed no risk for the 10 s in which power was over the target | Those stretches are added up too |

For the second case, a split of its own for each stretch would lose the least work. But a split has one target, and the log has one split for each event. So the fleet brings the deepest target forward instead, which over-delivers until that target applies.

A site that stops counting keeps its old hold. To release it would loosen the site just as its clock or its token is put right, and it would then have to shed again.

To doubt the whole verdict for a skewed site, as a site does for its own step, was simpler. It would make `unknown` of every event that the other sites made up.

## Holds that the leader does not know

An independent model tester, on real processes, led to three more fixes.

- **A repeated request released what a lost log had promised.** A share's message carries the whole wanted state, so any share under the same id replaces the old holds, even for a refusal. To carry them along, the new log would need their terms, which sites do not list. So it answers `conflict`, and sends such a site nothing under that id.
- **A new leader forgot that a silent site had not heard of a cancel.** It went only by what sites had told it. For a site that it has never heard, it now goes by the logged holds, and so may name one that did hear.
- **A booking that was put off, with the same end, kept its old holds,** since they contained the new window. Sites shed at the old time.

The tester also found that the fleet's recorder logged neither what overlapping events claim nor the load at a limit's start, so both claimed too much energy. The load now comes from the sites' baselines. The summed trace would not do, since sites begin to shed before the fleet's start.

## A short hold over-delivers

Four copies of `small` delivered 149 to 160% of a 4.6% drop that was held for 2 s. The split was suspected, but the limits add up to the target. In the simulator that fleet gives 147 and 153% (two seeds), and one such site with no fleet gives 133 to 165% (six seeds). With a hold of 60 s the first of those seeds falls from 133 to 116%. A site aims lower by its jobs' swings until a window has been open long enough to average them, and each site does so alone. One margin for the whole fleet would be smaller, but a site that is cut off could not then keep its share by itself.

## Left open

- A small site shows a risk while it rises to an eased share. It does so with no fleet too. In one trace of 40 servers, resumes filled the levels to 101.2 kW under a limit of 103.2 kW. The bound then added 7.1 kW for failed caps, and the same round paused four servers again.
- An offer does not survive a site falling silent before it is taken. To promise that, the largest site would always have to count at its peak.
- A site's own event and its share can sell the same power to two buyers. Commitments have no programme.
- A fleet has no reserves, no range for its baseline, and no backup.

## A sample on a window's last instant

An event's figures count the samples at both ends of its window, but the fleet shared a drop among overlapping events only up to the end, not at it. So if a window ended exactly on a sample, each event claimed all of that one.
Two overlapping events of 15 s claimed 6% too much between them. The test saw it only when its warm-up happened to end on a half second, and it now tries both alignments.

To close every window at both ends would have made back-to-back events share a sample, though they never overlap. Each event instead shares such a sample as it would one just inside its own window.
