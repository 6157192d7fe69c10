# The last breaches of the envelope, and the cover for failed caps

**Problem.** In 46 of 10,000 random runs true power left [the envelope](one-envelope.md), and no promise broke. The check was also off on
hardware that is worse than rated, which is where the one missed deadline had been. The cover for one failed cap applied only to the present
moment, picked by the identity of an object.

**Method.** For each run I printed the worst server's last few looks beside the plant's own cap, want and state. Twenty-seven of the 46 no longer
fired, with the cover for one failed cap and a changed warm-up. The other 19 had these causes.

| cause | now | stored plan |
| --- | --- | --- |
| A raise was taken and undone between two reports, so the cap looked unchanged while it fell from the top | if the agent's version has moved, the cap falls from the raise | 2002477, 2009698 |
| Slices under a falling cap: the mean was for one cap and the ripple for another | both are for the cap as it is just now | 2006081 |
| A slice that begins before the stop has settled starts from higher up | a first slice may take three settles | 2003037 |
| After a restore or a death by decree, a paused instance that the log lacked counted as an empty server, though it ran in slices | it counts as running, and as wanting its peak | 2002107, 2006533, 2007416 |
| One server whose raise was ignored, or whose agent had restarted, pulled its gang's mean down by up to 9% | only servers that have seen the job's draw speak for it | `test_wants.py` |
| A reading was taken for a silent server's cap, though stray load wanted less than that cap | only a reading that a cap explains | 2004635, 2005254 |
| An agent dates a freeze from when it last saw the job run | 0.1 s is added | 2008382 |
| Two of three caps were ignored | see below | 2000366 |
| Slices' edges were off by the servers' clocks: 34 W of 58 kW | the check allows it; see below | 2009501 |
| The check compared a reading with the seconds after a frozen leader woke | it uses the seconds before the reading too | |

Three more sweeps, of about 2,200, 5,300 and 5,800 fresh seeds, found these.

| cause | now | stored plan |
| --- | --- | --- |
| My own rule for undone raises forgot a cap that was higher than the raise | the higher of the two | 3000345 |
| The report that a checkpoint had begun was lost | it counts from the order, which also removed an excuse | 3001699 |
| A stuck cap was "proved" by a job that wanted just that much, and then a checkpoint went over it | a cap within 5% of the want proves nothing for a checkpoint | 3006339 |
| A failed cap's risk lacked the top of the swing | it has it | 3004265 |
| A rise was reported late, and the next fall started from part of the way up | it starts from the top | 3021524 |

## The cover for failed caps

Failures are binomial, and four deviations are far too few for a few servers. These are the exact chances that more caps fail than are covered, at 3.5% each.

| caps | four deviations | with Cornish and Fisher's term, 2.5 more failures |
| --- | --- | --- |
| 1 | 3.5% | 0 |
| 3 | 0.36% | 0 |
| 20 | 0.46% | 3 in a million |
| 100 | 0.08% | 11 in a million |
| 1,000 | 0.01% | 30 in a million |

The term is the third moment over the variance, so it is a sum like the others. A sliced server's cap is a
larger failure that shows less often, with the same mean, so `Risks` carries its top.

I worked out the floor on one snapshot of each site under each formula. The table gives the change in the offer.

| site | the term for chances of 1% or more: 2 s | 10 s | the term for every chance: 10 s |
| --- | --- | --- | --- |
| `halvard` | -0.01% | 0 | -0.02% |
| `rated` | -0.07% | -0.02% | -0.04% |
| 100 servers that can be frozen | 0 | 0 | -0.8% |
| 100 that can only be capped | -2.9% | 0 | -2.6% |
| 20 that can only be capped | -17% | 0 | -14% |
| 6 that can only be capped | -66% | -4.9% | -50% |

**Choice.** The term applies until a cap has been tried again. After that the cover is four deviations, and one failure at least, which is the
4.9% above. What is left then is a stuck cap that nobody has seen, which is a fact about the site and not a new draw at each event. Once seen, it counts in full.
Setting `COMMON` to 0 gives the last column. That would meet the aim of one miss in a million more nearly, and I judged half of a small site's offer too much for it.

## The check

A scope's check used to add up terms of its own, with every swing uncapped. It now holds `Narrowed.ordered_w`, the figure that verdicts use.

| excuse | was | is |
| --- | --- | --- |
| worse hardware, or a queue | no check at all | late by as much as it is worse, plus 3% |
| a wrong profile | every server of the run, for ever | the difference, until 2 s after a whole swing has been watched |
| a new leader | every server at its peak for `cap_settle_s` | only servers whose cap or stop is truly still falling |
| stray load under a job | the server's peak | the stray's own draw, until the launch |
| a checkpoint's first 0.6 s | excused | gone |

**Clock jitter: built, and taken out.** At 55585d9 the verdict's ripple had a term for edges that come early or late. The planner has none, and it steers
right up to the limit, so `unknown` went from 2.8% to 4.8% of truly kept windows. With clocks rated at 50 ms the term was up to 11% of a target. The excess that it
covers lasts for less than the clocks' error, and a verdict speaks of one-second samples. So the envelope's check now allows it, and the check on verdicts does not.

**Wrong guess.** I expected the check to fire all the time on worse hardware. It fired in none of the first 120 runs. Its later findings there were the check's own, such as a want
learned from a meter whose fans were still spinning up, held against the draw before the fans.

## What else the sweeps found

- **A promised parking missed by 28%** (3004330). Resumes were put in an order that keeps the slices even, and only then filtered to the jobs that are to be parked.
  Other jobs' raises filled that order for 25 s. My first fix chose only among the jobs to be parked, and in the next sweep the ripple grew to twice the ramp limit (seed 274).
  Other sliced jobs now go only when no job to be parked can go without that.
- **Twenty false `kept`** under the new check on booked drops. Most were the check's: it took a job that is placed and held back from its launch for a fall in load.
  Three were stray load that ended across a failover, so its count and price now go to followers. Two were crashes in the ten seconds before the start, which now
  leave the load in doubt.
- **`unknown` at 5.7%.** A restarted controller lacks the old seconds' readings, and doubted a load that was made of the very seconds of the stated baseline. Those cancel out.
- **My own fixes made offers fail.** A checkpoint that was counted from its order stayed counted on a paused server, and a silent server's failed cap had a swing and a
  checkpoint in the envelope but not in the floor. Confirmation then waited for what the offer had not allowed (3023355, 3024952). Whatever is added to `high` has to be added to `Floor` too.
- **A site meter that lost a phase while the load rose** passed for a lagging one for 7 s, and took the overhead from 32 kW to -5 kW. An event was then missed by 80% (3040312).
  Once a meter is contradicted, the overhead goes back to its highest of the last 10 s.
- **Two errors of the rig.** Its client sent amendments with no attempt name (3002156), and a restore on slow storage outlasted the time for healing (3000450).

## Result

| commit | runs | failed | of them inside the budget | `unknown`, of windows truly kept inside it |
| --- | --- | --- | --- | --- |
| 8448c4e, before | 10,000 | 0.67% | 40 | 2.8% |
| stricter checks on the envelope and on booked drops | 5,637 | 0.75% | 23 | 5.7% |
| acaa52d | 6,100 | 0.41% | 12 | 4.9% |
| 9c55703 | 4,218 | 0.21% | 4 | 3.9% |

Each of the last three was stopped by the clock, so long runs are a little scarce. Each had CI's 300 seeds, and otherwise new ones.

A parking that waited behind repairs (3026214) has [since been mended](store-repairs.md).

**Left open.** Each was seen once.

| seed | what |
| --- | --- |
| 3023159 | Caps took twice their rated time, and a 2 s deadline was met after 2.5 s. Nothing measures how fast caps are. |
| 3021197, 3022747, 3024022, 3004509, 3041094 | An offer was refused when taken. I found no one cause. |
| 3041251 | Recovery under a ramp limit of one server a second took over 300 s. |
| 3043529 | `kept` past the budget, with power 6.4% over. Not traced. |
| 3022834 | A raise that was ignored three times leaves the agent's mean low after the cap has recovered. |
| 3040532, 3043444, 3043473, 3043637, 3044726 | The envelope, by 0.1 to 5%. Not traced. |

## Three causes behind four stored plans

**A resume that was taken back (51050085): the check was wrong.** A firing ended, twelve servers were resumed, and the next firing paused them 46 ms later. Power peaked between two looks.
The check holds such a moment to the higher of the two looks, and adds to the first what the leader then raised. But it found the raises by comparing the looks, so it missed one that was over by the second.
A test that looks every 2 ms shows that the leader's bound holds at every step of such a resume. The check now also takes the resumes that were sent, and allows those servers their granted level.

**A save whose reports were lost (45020180).** A server was told to save, did so, and went unheard for 2.3 s, which is too short to count as silent. The bound had a write only once it was reported, and the manual allows 0.6 s for that.

| option | result |
| --- | --- |
| Count a write from its order | The ramp's book has charged it already, so every save would count twice. Reasoned, not built |
| Make a save an urgent order, so that its server is silent after 0.54 s | One lost report would abandon a checkpoint, and a silent server counts no write either. Reasoned, not built |
| **Count a write once its answer is overdue** | It costs `checkpoint_w` on those servers alone, until they are heard |

**Load that had not gone (45000102, 51050185).** In both, jobs drew about 20% more than declared, every agent restarted during an event, and then the leader changed. So only the logged table of loads knew the jobs' draw.
The new leader raised their caps to the declared draw, took such a cap to hold nothing back, and let the capped readings pull the table down. Worse hardware, which the second plan has, played no part.
A cap now counts as loose only if it is over the table's own figure too, less 2% for noise. The error made a later drop give more than it owed.

## A surer cover, measured again

The known test of stuck caps turns on `RARE`, and not on `COMMON`. At 3 in 100,000 in place of 1 in 1,000, offers changed so, in kW:

| simulated site | within 2 s | within 10 s |
| --- | --- | --- |
| 8 servers that can only be capped | 0.9 to 0.7 | 8.4, unchanged |
| 20 of those | 3.1 to 2.6 | 25.2 to 23.8 |
| 60 of those | 11.3 to 10.7 | 80.3 to 77.5 |
| 20 that can be frozen | 93.6, unchanged | 93.6, unchanged |

That price is worth paying. It is not applied yet, because the cover is in every bound, so the change can alter the course of any stored plan, and those were not replayed.
