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

## After the eight rules

These ran at `7eaf6e9`, once each, on two cores each. Some were copies whose set-up had been mended for a rule, such as a check for `--checkpoint exit`, or Slurm's overtime.

| scripts | run | passed | controls |
| --- | --- | --- | --- |
| the newest finds, which all failed at `6dd6ba0` | 15 | 14, and one more once mended | 15 of 15 pass |
| stores | 16 | 15 | not run |
| histories | 7 | 6 | not run |
| recovery | 14 | 12 | one was run, and passes |
| events | 3 of 8 | 3 | not run |

| script | what happened |
| --- | --- |
| boots take the room that is kept for saves | Its event no longer held the save back, so the trigger was not reached. In the copy the save falls due as the event ends, and power rose by 11.9 kW against a limit of 15. The copy was not tried on the old code. |
| the next stage saves the same number again; an event strands a half-launched gang | Their set-ups do not reach the trigger, as at `6dd6ba0`. Their fixes stay unconfirmed. |
| a linked restart file cannot be checkpointed in an upgrade | It submits `--checkpoint exit` with no check, which is now refused. It was not mended. |
| a second upgrade after going back to 0.2.0 | **It fails.** The stores come up, which was its bug, but the job then reads `saving` for over 35 s, and its program is never asked to save. It failed in two runs of two, and its control, with no override, passes. The cause has not been traced. |

This run did not reach the other scripts of events, or those of clients, suspects, jobs, servers, connectors and earlier releases, the recorded loads, or the old seeds.
Of Slurm's older scripts, ten passed just after Slurm's rule landed, one of them as a mended copy. Three have no result: the lost warning and the ties were mended for slices and not run to their end, and nor was the loan that runs into the next event.
