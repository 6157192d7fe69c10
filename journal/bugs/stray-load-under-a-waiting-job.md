# Light stray load under a job that waited to start had no room for its swing

**Found by** CI, in stored plan 47103454. Power rose by 1,627 W where the book had claims for 1,489, which is a fifth of the ramp limit. Each branch passed alone. A new field in the ledger changed the size of messages, and with that the run's course: without that one commit the plan passed, which would have been chance.

**Cause.** The rise is exactly the swing of one light workload. The only server with room for it under its cap drew that workload's low phase while its own job was `READY`. So load of no known job lay beneath it, and only servers with no job counted as strays.

**Fix.** A server that draws well over idle for eight samples while its job has yet to start counts in the guess of the strays' step.

**Cost.** On a site with stray load, such a server takes some room from raises.

**Left open.** Once the job runs, the stray load under it is hidden again. So is one on a site that has no other stray.

**Test.** `tests/lab/backends/simulated/test_stored.py::test_a_stored_plan_passes[47103454]`. It was not played under other seeds.
