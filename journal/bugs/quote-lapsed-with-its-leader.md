# A quote to a fleet stood for 2 s, not 5, under a new leader

**Found by** a model's reading. In the simulator, a site's new leader started a job 3 s after its predecessor had quoted. Servers that were waking were also turned on after 2 s.

**Cause.** Both knew only of the site's own offers, which stand for 2 s.

**Fix.** In a fleet, a new leader takes a quote to have been given just now. A server is turned on only once the quotes from before it began to wake have lapsed.

**Cost.** In a fleet, new jobs wait 5 s after a failover, where they waited 2. Servers may wake 3 s later.

**Tests.** `tests/fleet/test_quote_life.py`.
