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
| boots take the room that is kept for saves | Its event no longer held the save back, so the trigger was not reached. In the copy the save falls due as the event ends, and power rose by 11.9 kW against a limit of 15. A [later copy](#the-newest-finds-after-the-leaders-rebuild) was tried on the old code too. |
| the next stage saves the same number again; an event strands a half-launched gang | Their set-ups do not reach the trigger, as at `6dd6ba0`. Their fixes stay unconfirmed. |
| a linked restart file cannot be checkpointed in an upgrade | It submits `--checkpoint exit` with no check, which is now refused. It was not mended. |
| a second upgrade after going back to 0.2.0 | **It fails.** The stores come up, which was its bug, but the job then reads `saving` for over 35 s, and its program is never asked to save. It failed in two runs of two, and its control, with no override, passes. The cause has not been traced. |

This run did not reach the other scripts of events, or those of clients, suspects, jobs, servers, connectors and earlier releases, the recorded loads, or the old seeds.
Of Slurm's older scripts, ten passed just after Slurm's rule landed, one of them as a mended copy. Three have no result: the lost warning and the ties were mended for slices and not run to their end, and nor was the loan that runs into the next event.

## Suspects, clients and earlier releases

These 100 scripts, the second upgrade among them, ran at `376dbd3` without their controls, three or four at a time on three busy cores. 77 passed at once, though three of those, and the rig of the data scripts, had been given a `--check` first.
Twenty more passed in a second run, once their set-up was mended. What each asserts is unchanged, unless its row says so.

| scripts | why they could not run | the copy |
| --- | --- | --- |
| late copies undo later orders; a failed resume is hidden | `--checkpoint exit` needs a check | has one |
| a restore deletes a parked job's checkpoint | the same, and parking waits for the rehearsal | has one, and waits |
| a booking idles servers; a drained server is powered off; a report rewrites what was asked; a slow power-off | one job that can only be capped offers nothing | runs three, and waits 30 s |
| doctor undoes an event's cap | two such servers offer nothing in 3 s | runs four under twice the limit, once the site is steady |
| Slurm's lost warning, preemption, large array and ties | they booked before any stop was measured | waits until the same drop is on offer |
| a booked drop with servers cut off | its 1,500 jobs were not measured in 30 s | waits 150 s |
| unmeasured frozen jobs are offered as rated | the offer is now 0, which cannot be submitted | passes on an offer of 0, as it did on a refusal |
| a repeated refusal states no amount | it knows requests by their size, and they have grown | has the new size |
| the baseline check; a lost GPU; an edited site file; expiring certificates | as in the first table | the same mends, but with certificates of 180 s. That one no longer sees them expire, which it never asserted |
| stepped calendars | libfaketime was not installed | unchanged |

Three failed.

| script | what happened |
| --- | --- |
| a second upgrade after going back to 0.2.0 | [Traced and mended](older-releases.md#what-stayed), with a test of its own. Daemons no longer run beside 0.2.0, so the script cannot be run again. A copy that goes back to 0.4.0 passes. |
| a lone failing job | A known issue. |
| servers are cut off as slices begin | Against a limit of 31 kW, the steepest rises in spans of 3 s that begin 2 s apart were 53, 38, 47, 27, 23, 26 and 23. The gap is now filled, where it used to last all through the window. But the 47 came at least 4 s in, so probably after the stated 4.4 s. Its 375 servers shared those three cores, and the verdict was `unknown`, so it needs a run on cores of its own. A later run gave 78, 17, 13, 15, 14, 15 and 15, and `kept`: only the first beat passed the limit, as the guarantees state. |

## The newest finds, after the leader's rebuild

The script for boots that take a save's room no longer ran: its job had no check, its program looked for its server's name in its working folder's path, and no event holds a routine save back.
The copy mends the first two, and ends its event as the next save begins. What it asserts is unchanged. One run each, against a limit of 15 kW:

| code | steepest second |
| --- | --- |
| `6dd6ba0`, without the check | 22.1 kW, the same 1.47 times the limit that the original showed |
| `471c87b5` | 11.3 kW, and the same in its control |

## Jobs, servers and connectors, after the leader's rebuild

The scripts of jobs, servers, events, connectors, stores, recovery and histories, with the newest finds, ran at `48cc09ad`: 110 scripts, without their controls, on two or three busy cores each.
72 passed as written, and 19 more once their set-up was mended. What each asserts is unchanged. None showed a new bug, but 19 prove nothing today.

| mended | the copy |
| --- | --- |
| 15 of jobs | has a check, and its counter marks its file when it finishes. Two that drain a server also allow for the rehearsal, for which a drain waits. One of those two first read as a failure |
| Slurm's exclusions, and the interactive shell | sets Slurm's overtime, without which no job is slowed. The first also waits until its event is on offer |
| far relays, and the list of amended events | follows insides that have moved |

| no result | why |
| --- | --- |
| a booking brought forward; moves in a row | They fail, since they expect a booked drop to follow the load. [The target is now fixed](fixed-target.md). The first showed that the manual's "amend it then" misled: an amendment keeps the baseline, and the manual now says so |
| seven of recovery | They upgrade a daemon at a time from a release beside which this one does not run |
| silent BMCs; the next stage; a half-launched gang | Their set-ups do not reach the trigger, as before |
| a moved job that goes back; boots that take a save's room; checkpoints after an event | They need a check, and were not mended this time |
| a gang with one spare server | Its ranks count independently, so its checks disagreed. It left the server by failing, which is not what it tests |
| Slurm's granted preemption | The copy exits with 0, but nothing was preempted |
| Slurm's dead node, and its ties | The offer that they wait for did not come, in 150 and 60 s. Traced later, in new copies: the ties' offer came once its eight jobs were measured, in 36 s, and the script passed. The dead node's one gang is alone on its site, and such a job is by design never measured and only capped, so its floor is the 103 kW of [that rule's cost](slurm-fails-safe.md#what-the-rule-costs) |
