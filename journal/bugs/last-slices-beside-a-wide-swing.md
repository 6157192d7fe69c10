# The last slices of an event rise together with a wide swing

**Found by.** the simulator, stored plan 2000358

**How it showed.** On 44 servers with a limit of 4.9 kW a second, power rose 0.4% too fast while jobs were being released after an event.

**Cause.** A gang of eleven stepped up by 4.0 kW, below its lowest cap, where no cap can hold it. In the same second the few jobs that were
still sliced, and no longer evened each other out, added 1 kW. It needs that coincidence: the plan passed and failed in turn as unrelated
changes moved its course.

**Fix.** None yet. The ripple of the jobs that wait to be released would have to stay within what the widest step leaves of the limit.

**Test.** Plan 2000358 in `tests/lab/backends/simulated/test_stored.py`, an expected failure.

**Cost.** None measured.
