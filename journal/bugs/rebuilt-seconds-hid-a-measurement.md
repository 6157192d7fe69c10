# Rebuilt seconds counted a paused job at full power

**Found** by the simulator, once it checked baselines past the fault budget.

**How it showed.** On 10 servers, a baseline had a range of 11.23 to 12.11 kW, and the truth was 10.97 kW.

**Cause.** A controller that had just restarted became leader, and rebuilt the last seconds from the relays' tallies. There it replaces sliced servers' readings by their means. One job was being sliced in order to measure its stop, and the model gives an unmeasured slice no saving. So it counted at 1,135 W while it drew about 400.

**Fix.** Only jobs whose stops are measured are replaced by their means. The readings of the others stand.

**Test.** Seed 11 in `test_new_terms.py`, which fails without the fix.

**Cost.** Those few readings may all fall at one point in the slices, as they do for a live leader.
