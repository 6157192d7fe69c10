# An order's signal killed a program that had no handler just then

**Found** by model testers, on real daemons, in three ways: behind a wrapper, under `mpirun`, and with a check of 4 s during which the program dropped its handler. Each job went back by hundreds of steps, and `job show` said nothing.
A fourth program had no handler at all, passed its rehearsal under `mpirun` by its own dumps, and lost work at every move.

**Cause.** Only the first process was looked at, and that was before the check had run.

**Fix.** [The process that will get the signal is looked at as it is sent](../who-hears-the-signal.md). That entry has the costs, and what failed. An order that brings nothing new is logged, and `job show` keeps it under `went back`, as it does a failure.
`examples/mpi/gang.sh` now has a trap on its other ranks, without which a signal could never save it.

**Test.** `tests/runner/test_handlers.py`, `tests/runner/test_costs_of_orders.py` and `tests/control/jobs/test_what_ranks_report.py`.
