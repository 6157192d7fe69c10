# The most reserves that were allowed made long steps

**Found by.** a model, by filling the stated limits in the simulator

**How it showed.** With 200 reserves that repeated for a year, each with a deadline of its own, one more booking took 0.8 s of CPU on a site of ten servers.

**Cause.** Each booking reads every period of every reserve, and each round works out a floor for each deadline.

**Fix.** Reserves may have 36,000 periods to come, which is every quarter-hour of a year. They may have 16 different deadlines, and so may standing limits.

**Test.** The last two tests in `tests/control/requests/test_bounded_work.py`.

**Cost.** A booking past either bound gets `over_limit`. Those that are booked already stand.
