# Open: a hall's offer is refused when it is taken

**Found by.** The simulator, in the scenario `site-and-hall`.

**How it showed.** Inside a site event, with four of the hall's servers cut off, a refusal offered 48.7 kW within 2 s. Taken at once, that
was refused after 2 s, as too few servers had confirmed. It happens on seeds 1 and 10 of 12, and on 0.3.0 on seed 6.

**Cause.** Traced only this far: with every job paused, the bound stays at 42.9 to 43.1 kW, over a target of 42.6 and a ceiling of 41.7,
while admission goes on calling the event feasible. So the floor and the bound disagree about that hall.

**Fix.** None yet. Nothing is promised, so nothing is missed.

**Test.** `tests/audit/test_drill_folder.py`, an expected failure that excuses only this.
