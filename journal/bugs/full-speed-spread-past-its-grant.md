# One job that could be lent nothing put a granted gang at full speed

**Found by.** A model tester, on real daemons.

**How it showed.** The site drew 44.5 kW against 36.

**Cause.** A grant asked for full speed only for the job's own sake, and only on its own servers.

**Fix.** `FullSpeed` works out where it spreads. The two kinds keep apart if they can. Otherwise the second is confined to named nodes, and asked for with all that it reaches. Two that wait together are granted one after the other.

**Test.** `tests/adapters/slurm/test_neighbours.py`.

**Cost.** The gang counts at full speed for its whole life, though its neighbour may end sooner. A mixed queue can wait a pass at each change of kind.
