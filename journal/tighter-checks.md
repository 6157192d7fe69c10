# What the simulator's checks excused

A reader listed where the checks let through what the manual forbids. I kept the records of 200 random runs, measured how much of each excuse was ever used, and cut to what a meter's ratings explain.

| check | excused | now | most that was used |
| --- | --- | --- | --- |
| ramp | the whole site, for 2 s after any crashed server had power again | those servers' idle power | 68% of the limit was left after that |
| `kept` | 6.1% over for 2.5 s, and any mean | 4% over; a mean 1% over | 1.8% over; every mean under |
| `kept`, of a booked drop | no fall counted if anything had cost work before the start, or with unregistered load | at least the fall that the plant's own jobs prove | |
| `missed` | wrong only if power never passed the target, less any fall that the leader claimed | wrong if it stayed 1% under the limit with its mean under the target; a fall counts only as far as the meter went | |
| baseline | 2%, and 30% of the load's range | 1%, more under seven servers, and 15% | two of 738 were over 1% |
| envelope | every server's peak for 2 s after an election | only servers whose draw is moving | one run, by 2% of one server |

The third row was the widest hole. In two runs a hall's load fell by three quarters before the start, and the check counted no fall, because it could not tell that from early shedding on the meter alone.

## What they found

Of the 93 stored plans and the first 300 seeds, one failed that had not before, and so did one run of the upgrade tests. Both were
[load of no known job that ended unseen](bugs/stray-load-ends-while-held.md).

## What stays, and why

- **Most runs with sliced jobs get a wider ramp limit.** That is a site's setting and no excuse: the limit that is drawn is held to. Under a tight one, slices are not used at all, which the other runs cover.
- **The envelope is not checked on worse hardware,** since it is promised only within the ratings. Targets, verdicts and the ramp are checked there. Events wait 20 s there because stops are not offered until they are measured.
- **A baseline is excused a peak for each silent server.** That is an open bug, with a test of its own in `tests/known/test_baselines.py`. Without the excuse, it would fail seeds at random and hide other faults.
- **A fall is not proved once a job has been moved, parked or lost.** It is missing from the plant, and is still load.

## Tests that had been eased

| test | |
| --- | --- |
| every slot holds, in `test_power_off.py` | put back, but for while a cap has failed. One of its five is ignored, and the alarm is right until the retry takes: stuck, it would miss the target |
| the spare room in `test_time_limits.py` | put back |
| the ripple of phases in `test_slices.py`, from one gang's pulse to two | now 1.25. It reaches 1.22, and nothing promises less |
| the count of changes that even a ripple, and releases "to the last" | left: the first reaches 104 where 100 was a guess, and the last gangs go in parts, by other code |
| the drop in `test_site_edits.py` | left: at the old one the gate rightly refuses to add the servers, by 1.3 kW, so the test would not reach its subject |
| the gate's time to settle, from 8 s to 14 | left: a job's end blurs the load for the ten seconds of a baseline |
