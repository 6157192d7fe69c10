# The checks took `stacked_mw` and `fallen_mw` on the product's word

**Found by** a model's audit of the checks.

**How it showed.** It did not. A target was checked against the answer's own deductions, so one that was too small would have passed. The oracle of loads also allowed whatever range the product stated.

**Fix.**

- `sold_drops.check_stacking` holds the deepest stated target of a scope to the sum of its buyers' requests. It covers events that name no programme too.
- `checks/ended_load.py` gives drills a figure of their own: the highest true power before the earlier event, less the jobs that the record shows to have ended.
- The oracle of loads allows only the baseline's true error, from the plant.

**Left.** A record does not give a new job's size, so a drill with new jobs or faults is not judged on this. The oracle of loads still excuses too large a fall within 6 s of a change of leader.

**Tests.** `tests/lab/backends/simulated/test_stated_deductions.py`, with a planted bug for each of the first two.
