# A new leader did not make up a window's excess

**Found by** a model's reading of the journal. In the simulator, caps were lifted for 15 s and the leader was then killed. The window's mean was 100.8% of its target.

**Cause.** The debt was only in the old leader's memory.

**Fix.** A new leader adds it up from the seconds that followers are sent, which go back 15 minutes. Racks are not in those, and seconds with no leader are not counted.

**A wrong guess.** Two shallower events were kept without the fix, so it takes a target near the floor.

**Cost.** None.

**Test.** `tests/control/plan/test_inherited_debt.py`.
