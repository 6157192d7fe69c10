# A test sent its event before its jobs' stops were measured

**Found by.** CI, on real Slurm.

**How it showed.** `test_an_event_pauses_jobs_and_holds_the_queue_and_all_finish` had its event refused: no drop was firm. The leader's log
shows the last of its measuring pauses ending 0.6 s earlier.

**Cause.** By that log, status read `steady` just before the measuring began, and the set-up then waited a fixed 12 s. Frozen jobs back no
offer until four are measured, so the refusal was right. `steady` was wrong: the leader looks for jobs to measure once a second, and until
then it knows of none. `tests/control/metering/test_steady.py` shows that.

**Fix.** The set-up also waits until a preview says that the event is feasible. The event and the assertions are unchanged.

**Test.** The same test, and the others that call `shed`.

**Cost.** The set-up allows 30 s more for the measuring. `test_freezes_are_held_back_until_they_are_measured` bounds that time in the simulator.
