# One line of code out of two

**Problem.** Two bodies of finished work had each been held back by one failing test. `6dd6ba0` had 58 commits of fixes. `9449c45` had reserves, shadow mode, maintenance, users,
key rotation and history, on a leader that it had also reworked for speed. Both grew from `5d29478`, and 130 files conflicted.

## Options

| option | trouble |
| --- | --- |
| Take the features' line, and redo the fixes on it | About 300 fixes, each with its own test, on a leader that they were not written for |
| Take the fixes' line, and build the features again | 5,600 lines that already worked |
| The fixes' core, with the features hooked on (chosen) | The other leader's speed work is lost, and the features were never held to the fixes' rules |

The speed work, shared Slurm nodes and the `h11` client were left out. Their entries stay, under "Designs that were not taken".

## What the merge broke

A merge that compiles says little. 27 tests failed, and eleven rules that no test held were broken.

| kind | example | how it is caught now |
| --- | --- | --- |
| A new path went round a rule | A call on a reserve needs no leader, and so skipped the check of its expiry. One that had expired 500 s before shed 23 kW | Every route that changes anything must have a story in `test_calls.py`, of a late copy and an expired one |
| A new request had no answer for a repeat | Five were told "is not a read" | The same |
| A guess backed a promise | [Offers allowed for one vote](pulses.md#two-guesses-taken-out) | |
| A test's data merged cleanly into a place that nothing read | One line kept its failing plans in one archive, the other in a folder. 54 plans did not run, and five of them failed | One file for each plan, which also ends conflicts over a binary file |
| The manual described the other leader | Figures at 500,000 servers, and an alert on a metric that did not exist | A test follows every link of the manual |

The test that had held the fixes back was a real bug: a queued Slurm job was granted room that had only been borrowed from a paused one.
