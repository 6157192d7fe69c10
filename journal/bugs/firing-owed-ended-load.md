# A firing owed a hall's ended load again

**Found by** a model tester, with no fault. A hall's drop had been met by its jobs' ending, and a small drop of the site was then booked from the new load. A firing's target was under the site's idle power.
It paused every job, gave 131%, and read `short`.

**Cause.** `Beneath.level_w` took the hall's whole drop off the site drop's baseline, which already lacked that load.

**Fix.** The level need not be under the free load, less what the drops still take from it. Simply to leave the ended load out of the sum was tried on paper, and gives too little
where the site's drop was booked before those jobs ended. It costs nothing. The tester's script now gives 114%, and reads `kept`.

**Test.** `tests/control/events/test_firings_add_up.py::test_a_firing_does_not_owe_again_what_a_halls_ended_jobs_gave`.
