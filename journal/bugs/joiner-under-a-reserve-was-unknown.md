# A job that joined another under a reserve was never registered

**Found by.** A model tester, on real daemons.

**How it showed.** The reserve gave 4.8 kW of 8.5, and no risk showed.

**Cause.** Letting a registration go thaws its job, so all were kept for a reserve's whole period. The newcomer was in none, and the leader forgot it when its grant lapsed.

**Fix.** A job that has been joined is registered anew, unless it is being paused at that moment. While it is, the prolog lets no job onto its nodes.

**Test.** The first two tests of `tests/adapters/slurm/test_neighbours.py`.

**Cost.** Both jobs count only by their caps until they are measured again, which is what the grant assumed.
