# When sliced jobs ended together, the rest beat on for ten seconds

**Found by.** An independent model tester of events.

**How it showed.** Half of the sliced jobs were cancelled. The others took power up at up to twice the ramp limit, in every period.

**Cause.** Phases even out the jobs that there were. The ripple that was left took the whole of the ramp, so the releases that would have ended it went one a second.

**Fix, in part.** A job that is released during its own slice does not rise: it only fails to fall. While the ripple is over its room, the leader releases such jobs outside
the budget, if they fill troughs. On 60 servers, the steepest rise in each period after the cancellations, in percent of the limit:

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| before | 198 | 170 | 142 | 139 | 109 |
| any job that evens the ripple | **293** | 79 | 90 | 90 | 68 |
| only those that lift no peak | 198 | 109 | 105 | 82 | 48 |
| as built: those that lift no peak in the coming second | 198 | 105 | 93 | 58 | 48 |

The first attempt kept early slices on while later ones joined them, on top of a trough that had already passed.

**Why the first beat stays.** It comes within 2.2 s. A stopped job may not be held for longer, a phase may not move while a rank could be silent, and a release in a trough is a rise itself.
No choice of phases helps, since the variance of a random half does not depend on them. Only slicing so few jobs that any subset fits would: a few percent of today's one-second offer.

**Servers that are cut off as slices begin** leave the same gaps. At the whole offer, filling them would pass the target, which comes first, so they are filled only once there is room or the window is over.

**Test.** `test_the_gaps_that_ended_jobs_leave_are_filled_within_two_periods`, in `tests/control/power/test_slices.py`. The first beat is an expected failure in `tests/known/test_events.py`.

**Cost.** None measured.
