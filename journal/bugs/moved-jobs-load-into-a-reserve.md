# Moved jobs were still loading when a reserve began

**Found by** a model tester, on real daemons, with no fault. Drains moved every job 75 s before a reserve's period. The jobs took 100 s to load, and the reserve gave nothing.

**Cause.** A moved or parked job was taken to be back 60 s after its state was read, though the table of loads allows it 10 minutes.

**Fix.** Footprints and moves allow those 10 minutes too. Each job's own time would be closer, but it is not logged.

**Cost.** A reserve cannot count on parked jobs' load until 10 minutes later than before. Drains slow down that much earlier before a period.

**Test.** The second test of `tests/control/events/test_reserves_beside_halls.py`.
