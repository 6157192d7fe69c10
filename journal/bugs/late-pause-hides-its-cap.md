# A reserve read short as soon as it was accepted

**Found by.** A model tester of the core.

**How it showed.** Jobs that pause between steps of 3 s backed a reserve with a deadline of 2 s. It read as having nothing left, and earned no available time, though a call was kept.

**Cause.** The ladder counted such a server at where its pause had got to, which is nowhere. Admission counted its cap.

**Fix.** The ladder counts a pause only where it helps by the deadline, as the floor does. It costs nothing.

**Test.** `test_a_pause_that_comes_too_late_does_not_hide_what_its_cap_gives`, in `tests/control/plan/test_climbs.py`.
