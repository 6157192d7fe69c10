# A new leader did not make up a window's excess

**Found by** a model's reading of the journal. In the simulator, caps were lifted for 15 s and the leader was then killed. The window's mean was 100.8% of its target.

**Cause.** The debt was only in the old leader's memory.

**Fix.** A new leader adds it up from the seconds that followers are sent, which go back 15 minutes. Seconds with no leader are not counted.

**Racks** were left out at first, in the belief that those seconds had none. They have one for each event on a rack. Without it, a rack's mean was 101.0% of its target.

**A wrong guess.** Two shallower events were kept without the fix, so it takes a target near the floor.

**Cost.** None.

**Test.** `tests/control/plan/test_inherited_debt.py`.
