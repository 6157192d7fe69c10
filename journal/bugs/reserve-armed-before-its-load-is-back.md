# A reserve read armed while its load was still away

**Found by** a model's reading of the manual. In the simulator, the whole offer was called again just after its release, and gave 11 kW of 94.

**Cause.** A firing counts from the mean of the last 10 s, which the last firing has lowered.

**Fix.** From its release until all of it is sure again, a reserve's state is `recovering`. The acceptance states the longest that this takes, as `recovery_s`. A trigger in that time still gives all that there is.

**This does not make the second firing whole, and nothing can.** After a firing of the whole offer the site has been at its floor for 10 s, so a second drop from that mean would be under the floor. To sell half would only move the failure to the third call.
To count the second firing from the first one's baseline would read `kept` while the buyer's meter showed little response. To refuse the call would give the grid less than it can have.

**Cost.** Clients see a new state, and `wattlease_reserve_armed` is 0 during it.

**Test.** `tests/control/events/test_rearming.py` calls it at the first moment that it reads armed. The older test, which called it 3 s after its hold whatever its state, is gone.
