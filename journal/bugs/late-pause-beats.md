# A server that came back took the pause that it had missed

**Found by.** A model's reading of the manual, which called it a limit, and then the same table of faults as [the new leader's beat](new-leader-beside-silent-slices.md).

**How it showed.** Five of 100 servers were cut off as slices began, and others were shifted into their gap. When they came back, 1 s before the window's end or 6 or 50 s after it,
power rose at 1.27, 1.77 and 1.55 times the ramp limit after the window had ended.

**Cause.** The order to pause stood until it was answered, though its slices were no longer wanted in that phase.

**Fix.** If those slices would make the ripple too large, the leader withholds the pause. A lease that says "run" and has no raise leaves a server as it is, so one that did hear the order is not resumed by this.
Until the server answers, the leader goes on counting both cases. The three runs now rise at 0.61, 0.74 and 0.85 of the limit. Nothing is withheld while a target is at risk, since a link that only flickers should then still get the pause.

**Test.** `test_servers_that_missed_their_pauses_come_back` in `tests/control/ramp/test_after_the_window.py`.

**Cost.** A returning server runs at its lowest cap until a later round pauses it, which the bound has counted all along. A gang with such a server makes no more progress than its slices allow.

**Not covered.** A pause that the relays' ladder orders is not withheld.
