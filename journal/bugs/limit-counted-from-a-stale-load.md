# A limit that started in another event counted from a stale load

**Found by.** a tester who compared reports with the true power of a running site, with no fault

**How it showed.** Jobs of 20 kW ended in one hall while another hall had an event. A site limit then claimed 515 kW·s, where the truth was about 120.
In the simulator, with two jobs of twenty ended, a limit counted from 122.0 kW for a true 112.1, and claimed 317 kW·s for a true 119.
So it went for a hall's limit in a site's or a rack's event, a schedule's later limits, a rack's booked limit, and a fleet's limit (129.8 kW for 103.3).

**Cause.** The load at the start was the mean of the scope's last free seconds, however old. A site has none while any hall is held down. A rack has none at all, so it kept its baseline.

**Fix.** In the first second of a limit, the leader notes what the table of loads says is left. It logs that with the free seconds, if those are old or missing and the figure is lower.
A fleet gets the same figure from its sites. No order changes.

Not chosen: taking off the answer's `fallen_w`, as a drop does. It is fixed at acceptance, so it is 0 for a limit that was booked before the jobs ended.
Nor the sum of the halls' own free seconds, which misses jobs that end in the hall that is held.

A wrong guess: that leases which lapse before the start are never a fall in load. On a site that no event holds, the meter then truly shows 93 kW, and the limit counts from 93.4, as it did before the fix.

**Test.** `tests/control/metering/test_start_loads.py`, of which 18 cases failed before, and `test_nor_for_load_that_ended_while_a_sites_own_event_held_it_down` in `tests/fleet/test_settlement.py`.

**Cost.** One sum over the table for each scope, in the second in which a limit starts. Format 4 has no place for the figure, so a cluster counts as before until its upgrade is complete.
[Two cases claim too little](../../docs/reports.md#the-load-at-a-limits-start).
