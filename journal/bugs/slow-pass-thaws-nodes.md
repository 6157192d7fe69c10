# A slow pass thawed Kubernetes nodes in an event

**Found by.** a model tester, on real daemons

**How it showed.** Small gangs ended in an event, and their 8 nodes were thawed and registered again: 60 kW against 40.5, and `missed`.

**Cause.** The leader dates a hold that is in force from its own present. The gate's thread put that on the adapter's clock as of its own tick, and the pass compared it with the earlier time at which the pass began. So the hold always seemed about to begin.

**Fix.** What was heard carries its own time, and is never judged by an earlier one. The Slurm adapter asks and judges in one thread, with one time.

**Test.** `test_a_hold_that_is_heard_of_during_a_pass_is_in_force_for_that_pass` in `tests/adapters/kubernetes/test_deadlines.py`.

**Cost.** None.
