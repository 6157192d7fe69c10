# A new leader made a lasting beat beside silent servers

**Found by.** A model, with a table of faults around a window's end: 100 sliced servers, the five of one phase cut off 5 s before the end, and the leader killed. That is inside the fault budget.

**How it showed.** Power rose at up to 1.93 times the ramp limit, in every period, for all 235 s until the servers came back.

**Cause.** A new leader counts an unheard server as running, since the last leader may have resumed it. That is right for the bound. But it also evened the slices by it,
saw a gap that was not there, and shifted jobs on top of slices that went on. [The hedge](../silent-slices.md) halves that, but only where slices are fine.

**Fix.** The slices are made even for what such servers last reported. A resume is answered at once, so the report can be wrong for one round's raises at most, and those fit the ramp.
The bound and the book's claim still count both cases. Where the hedge applied in full, nothing changes. The same run now rises at 0.67 of the limit.

**Tried.** At first those slices were added to the ripple as the bound has it. For its first 2 s a new leader takes every cap to be unsettled, so the other slices were taller and the false gap stayed. That run rose at 1.2 of the limit.

**Test.** `test_sliced_servers_are_cut_off_and_the_leader_is_killed` in `tests/control/ramp/test_after_the_window.py`.

**Cost.** None was measured.
