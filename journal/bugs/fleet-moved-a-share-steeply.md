# A fleet's own move broke a site's minute ramp

**Found by** a model tester, on a real fleet.

**How it showed.** With the target already met, the fleet moved power to a site with cheaper jobs. That site fell by 92 kW in a minute, against a limit of 40.

**Cause.** A move has a deadline of 10 s, so the site took it for a steep event of the grid's. The first split had the same fault: it put a drop on the cheapest site, though others could have given it gently.

**Fix.** A site tells its fleet its pace. Every split is first tried with no limit that is steep for its site. Only a request of the grid's, or the mending of a target that is no longer met, may then go further.

**Tests.** `tests/fleet/test_moves.py`. Simulated fleets now draw such sites too.

**Cost.** A site with a minute's ramp takes little of a quick event, however cheap its jobs are, so more work is lost elsewhere.

**Rejected, without building.** To give a move minutes would need cover for it, and such a site's cover is as large as its share, so nothing would be saved. To move in many small steps would make each look steep to the site, whose book of falls would then not give it a turn.
