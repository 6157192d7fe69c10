# A fleet called power measured that its sites had estimated

**Found by** a model tester, on the page of a real fleet with one site's controllers frozen for 19 s.

**Cause.** A site's seconds carried bounds and no estimated part, so the fleet's report called every bounded second measured. A poll took the estimate from status, which leaves out what the site's own chart counts. A silent site's last reading counted as measured for 3 s.

**Fix.** Each run of seconds comes with its estimated part, and a poll has the larger of the site's two figures. A reading that has missed a poll is all estimated.

**Tests.** The last two in `tests/fleet/test_true_reports.py`.

**Cost.** One more list in a site's answer. A site of the last release sends none, and its seconds count as before.
