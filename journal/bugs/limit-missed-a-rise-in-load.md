# A limit's report left out load that came during an earlier event

**Found by** a model's reading of the manual, which stated it as a limit.

**How it showed.** Two jobs started in a free hall during another hall's event. A site limit that followed counted from a load without them, and claimed too little.

**Cause.** The load at a limit's start used the figure for promises, which only falls.

**Fix.** A report's figure also takes a rise in the table of loads, beyond the meters' noise. Promises do not.

**Cost.** None measured.

**Left.** If no leader sees the start, jobs that end before the next takes over count as having ended before it. No report dates a job's end, and the other guess would claim energy that was never shed. `tests/known/test_unseen_figures.py` shows it.

**Test.** `test_load_that_came_during_the_other_event_counts_too`, in `tests/control/metering/test_start_loads.py`.
