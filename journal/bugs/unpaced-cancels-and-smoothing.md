# Cancels, moves, drains and smoothing ignored the minute's limit

**Found by** a model tester, for smoothing. A model's reading of the manual found the others, which it listed as limits.

**How it showed.** Turning smoothing on lowered a job of 100 servers in one step. To drain a hall, or to cancel many jobs, dropped their whole load at once.

**Cause.** The leader ordered these falls itself, and asked nothing first.

**Fix.** Each waits for room in `control/ramp/falls.py`. A move with no room is refused. [The design entry](../book-of-falls.md) has the two versions that were not enough.

**Test.** `tests/control/ramp/test_falls.py`.

**Cost.** A cancelled job can run on for minutes, and smoothing takes minutes to take hold.
