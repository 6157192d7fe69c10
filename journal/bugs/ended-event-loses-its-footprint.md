# An event was sold load that an earlier one had yet to give back

**Found by** a model tester, on real daemons, with no fault. A hall's drop that had been refused for a reserve's sake was accepted 2 s after another hall's window. The reserve gave 69%.

**Cause.** A footprint lasts until its power is back, but it was made from a limit, which is dropped at the end of its window.

**Fix.** An event that is over, cancelled or eased keeps a footprint while the log has it open, and for one baseline more. Its depth is no more than its scope is seen to lack, so it shrinks as the load returns.

A standing limit that ends or is cancelled had the same gap, and gets the same footprint. **Left:** a new leader does not know of that one.

**Cost.** Beside a reserve, offers are smaller during a return.

**Test.** The first and the last test of `tests/control/events/test_reserves_beside_halls.py`.
