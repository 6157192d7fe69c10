# A closed gate refused valid pods

**Found by.** a model tester, on real daemons

**How it showed.** A pod that named an environment variable twice could not be made at all, and its Job failed.

**Cause.** An `ApplyConfiguration` converts the whole pod to a form in which list keys must be unique.

**Fix.** The gate is added by a `JSONPatch`.

**Test.** `test_a_pod_that_names_a_variable_twice_is_gated_like_any_other` in `tests/adapters/kubernetes/inside_control_plane.py`, on a real API server.

**Cost.** None.
