# What a fleet may believe of a site that it could not see

Two wrong answers had one cause. The fleet filled in what it had not seen from what it had last seen.

## A false `kept`

A site is cut off, and its calendar goes 30 s behind. It sheds 30 s late, so the event is missed. Its seconds bear the same wrong times, and look perfect. If the calendar is put right before the link is back, the fleet's next poll finds no skew, and the verdict was `kept`.

| option | what follows |
| --- | --- |
| Doubt every second from a time when the site was out of reach | Simple, but a cut link is inside the fault budget, and every such event would read `unknown` |
| The leader logs each step against every open hold | It misses a step that comes with a failover, or with a reboot. Both gave `kept` too, once they had tests. A reboot is the likeliest way for a clock to jump |
| Doubt a hold after any change of leader | Safe, but one failover during a cut would lose the verdict |
| **Eras** | Chosen |

An *era* is a stretch in which a site's calendar is known to have run evenly against the lease clock. Every controller remembers that offset, so an era outlasts a failover. A leader that sees a step, or that was not running to see one, logs a new era. The fleet's poll names the era in which it last found the calendar right, and the site logs that once. When an era ends unchecked, or with a step, the holds that have been traced so far lose their bounds. Seconds are fetched only in the era of the last poll, so a step cannot slip between a poll and a fetch.

A check now needs proof. Before, a site counted as right unless it was proved wrong, so a poll whose answer was 4 s late passed a clock that was 3 s off.

`tests/fleet/test_calendars.py` has the three ways to move a clock, each of which read `kept` before. It also has the control: three failovers and a reboot during a cut, with the clocks right, still read `kept`.

**What remains.** A calendar may drift together with the lease clock, and be slewed back, or be put right in a reboot of every controller, all during a cut. Then every message and every local reading is the same as in a run with a right clock, so no rule can tell the two apart. To allow for the worst rate, 0.1%, would make `unknown` of any event that is over 500 s from a poll. That the calendars are right stays an assumption, as it is for a site alone.

## Load that had ended before the start

The load at a limit's start came from the last polls. With no leader, or with the site cut off, those were from the booking. In the test, half of a site's jobs ended before the start, and the report counted from 65.0 kW where 38.3 kW was true.

Each site already logs its load at the start of each hold, for its own report. That figure now comes with the share's seconds, however late they are fetched. The fleet logs the sum before the first second of the window, since the energy that overlapping events share depends on it.

A site with no hold has no such entry. It counts at the first baseline that it reports after the start. A later leader can only read that later, so such a sum may lower the logged one, and never raises it.

## Stricter checks

Random fleets now hold each site to the oracles of its baselines, its loads and its book of rises. The simulator also notes what passes over each link, which makes two more checks exact.

- A fleet's baseline must be the sum of figures that its sites really reported. Each must be true of the seconds that it came from, and inside the budget it must be the newest.
- A refused offer needs a site that was upset, or that had a fault and truly kept the fleet waiting for 0.9 s. The offer may shrink only by that site's span from idle to peak. A cut of a millisecond used to excuse any refusal.

The oracle of shares had a false alarm, in seed 50060. It read a site's ledger in mid-step, when only some committed entries had been applied, and did not look again until the next commit.

No random run had ever caught a leader that counts on a hold which it has only seen listed. Simulated clients asked again within a second, so a successor never came to release undecided holds. A new mishap loses the client's requests for 3 to 6 s after the leader dies, and holds the release back until later. All five weakened rules are now caught, on seeds from 60001, and each of those seeds passes with the real code.

| weakened rule | runs until it was caught |
| --- | --- |
| A hold expires while in doubt | 1 |
| Shares have no version | 2 |
| Loosen before the commit | 6 |
| Release on a timeout | 13 |
| Count on a hold that was only listed | 13 of those with the new mishap, which was the 67th seed |

The narrower excuse found one bug, in seed 70055. For up to a second after `share withdraw --all`, a site still quoted a floor, so the fleet offered power that the site then refused. It now quotes nothing. Seed 70011 was a false alarm: a baseline's seconds cannot be placed in true time across a step of the calendar, so such a one is no longer compared with the meter.

Three more were open when that sweep of 270 runs ended. In seed 70031 a site's true power passed its own bound by 0.7%. In seed 70127 a site said that 7% of a hall's load had gone, though none had. In seed 80063 a fleet's offer of 10.7 kW was refused when taken, with 10.3 kW left. The floor was the same, and the baseline had fallen by 1.4%. A site's check allows for that, and the fleet's does not.

## A refusal's baseline, and two faults in the load

The offer check came to excuse a refusal whose baseline had fallen, but it took the fleet's word for that baseline. A planted fleet that refused its own offer and stated a baseline 10% too low was excused. A refusal logs no figure for each site, so its baseline must now lie between the least and the most that the sites' fresh and true reports add up to. The first version also judged a site's own refusals by that sum, which gave false alarms.

The next sweep found two faults, both in a site's table of loads. Both tests are in `tests/control/metering/test_phantom_loads.py`.

| seed | what happened | the rule now |
| --- | --- | --- |
| 42030002 | A new job was paused and capped again and again to measure it, so it was never read at ease. It kept a guess of 2.3 kW from its ramp-up, of a true 5.3 kW, and 1.3 kW of its hall were said to have gone. The site would have shed too much | A job with no figure of its own counts at least at what its meter has proved |
| 43020006 | A gang finished during a failover. For a moment its servers said that it was done, while their meters still showed it. The baseline had that power and its load did not, so a later drop would have counted from 4% too much | A finished job is in a baseline's load for as long as it is in its power |

Seed 43020044 was the fleet's own. A refusal took 5 s, since a site had just lost its controllers, and two jobs ended meanwhile. The refusal's offer still counted their load, so it was refused when taken at once. It now leaves out whatever load has gone during the talks.

On seeds from 610001, the five weakened rules were caught after 1, 3, 2, 5 and 13 runs, in the order of the table above. Each of those seeds passes with the real code.

## A report that is lost with its leader

In `simulate --fleet --seed 53500228` a site's last report came at 18.02 s. The site lost its controllers at 18.14 s, and the fleet's leader was wiped at 18.21 s. The successor used the logged report of 17.0 s, which was 1.2% lower.

The check allowed for a report that dies with its leader, but counted its 3 s back from the request. So it took that baseline at 18.4 s, and rejected the same one at 21.5 s, though the fleet could have learnt nothing in between. It now counts back from the leader's loss too, and allows only 1.5 s in either case. A planted leader that stops logging reports is caught in the same plan.

Logging each report at once was not built. It would take up to an entry a second for each site, and still lose a report during its commit.

## A baseline from one reading

In `simulate --fleet --seed 65000116` a site of 8 servers was restored during an event, and so lost its record of power. Its new leader took one sample, and then the fleet sent the share again. That sample was the site's whole baseline for as long as it was held, and two later events counted from it. It read 38.2 kW for a true 37.5 kW. Swings had put the site at 37.8 kW a second earlier, so the readings' age explains up to half of the difference. The rest is within the meters' error. The fleet's baseline was 0.4% too high for it, and every event was kept.

Seed 65000227 is of the same kind. A restored site of 6 servers had 1.7 free seconds, in which a job ended. Its oldest reading stands for the 8.3 s that it lacks, so it stated 39.6 kW, while the seconds that it named had a mean of 36.3 kW. That guess was good: the fleet's baseline was within 0.6% of its true last ten free seconds, and the ended job was taken off as load that had gone. But nothing said that it was a guess.

Only the first of these options was tried.

| option | why not |
| --- | --- |
| Take the mean of only the seconds on record | Seed 65000227 then passes, but the fleet's baseline is 5.3% under its true last ten free seconds. It does nothing for a single reading |
| The site calls so short a baseline unsure, and the fleet keeps its earlier one | The fleet would also keep its earlier figure for the load that has gone, which can be wrong by whole jobs. The site's own events would gain nothing |
| The site waits for ten free seconds before it takes the share again | It could miss an accepted event |
| The check allows a short baseline more error | That weakens the promise |

It was mended by [giving the missing seconds a range](bugs/restart-invents-a-baseline.md), as a silent server's have.

## A hold that was due 57 ms late

Those two seeds and this one were the three failures in 553 runs of `90acbde7`, from seed 65000000. The sweep before, of `ae88494a`, had four in 1,000.

In seed 65000546 a site's calendar was 57 ms behind. A leader of the fleet that had just been elected had one poll of that site, and took it to be 48 to 54 ms ahead. So it did not bring the hold forward, and the check on shares stopped the run. Its first hold at another site shows the same error of about 0.11 s, and its second there shows none. The likely cause is therefore that the leader's own reading of the calendar moved by that much after its first polls, and that it kept their results. That has not been confirmed, and the bug is open.

Messages between the controllers had just been up to 2 s late, which pulls their median calendar back. The mend to try is to keep each poll's times by the lease clock, and to turn them into a difference of calendars only when that is used.
