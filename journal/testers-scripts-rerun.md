# The testers' scripts, run again

The scripts with which independent model testers showed the bugs of 0.3.0, and those of the release before, were all run at `dc2f490`: 194 scripts, on two cores each, without their controls.
178 passed as they were written. The other sixteen are below. Several were written against behaviour that a fix has since changed, so their failures say what the fixes cost.

## Still failing, and listed as known issues

| script | what it shows |
| --- | --- |
| a finished rank is run again | an ambiguous exit, which [cannot be told from its twin](told-programs.md) |
| sliced jobs that end together | power rose at 1.64 times the ramp limit |
| servers cut off as slices begin | the ramp limit is passed |
| a lone failing job | it is tried for about 25 minutes |

## Passing once the set-up is mended

What each asserts is unchanged, unless its row says so. Each copy passed in one run, on a commit between `dc2f490` and `de0dc02`.

| script | why it could not run | the copy |
| --- | --- | --- |
| an event strands a half-launched gang | samples of single servers no longer stand for gangs, so its event was refused | samples gangs first |
| silent BMCs keep servers off | a hall whose one job may not be paused offers nothing, which is a known issue | runs three such jobs |
| a tied Slurm job ends | cover for the slices' ripple kept the floor at 56 kW, and it waited for 50 | waits for 60 kW |
| Slurm's preemption, and its ties (two scripts) | they booked a drop 12 s after their jobs started, before any stop had been measured | waits until the site is steady, and gives `baseline_mw` |
| a large Slurm array | a drop a day ahead with no `baseline_mw` is offered half | gives `baseline_mw` |
| certificates expire unannounced | its certificates lasted 45 s, and the site took longer to become steady | gives them 120 s |
| an edited site file is ignored | `site export` leaves out defaults | takes a missing ramp limit as the default |
| a lost GPU frees the others | it builds a guard by hand, with an argument that has changed | passes the new one |
| the baseline check cannot fail | it patches a method that has gone | patches only the other |
| `/dev/stderr` cannot be opened | its own redirection hid the line that it looked for | prints the line where it looks; it does not open `/dev/stdout`, which `tests/runner/test_habits.py` does |

## Not traced

A Slurm gang of 20 did not become steady within 60 s, while other scripts shared its cores. The same script then passed unchanged, on a later commit.
