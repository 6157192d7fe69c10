# A component of a heterogeneous job was granted as frozen, and then only sliced

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** One component's partition said `freeze`, and the other's had the default. The booking had counted on four frozen servers,
and was missed.

**Cause.** Components are sliced together if any is. The grant looked at one.

**Fix.** A component is asked for as one that can only be capped, as a sliced one already was.

**Test.** `test_a_component_is_not_granted_as_frozen_since_another_may_have_it_sliced`.

**Cost.** A deep booking keeps out heterogeneous jobs that could all have been frozen.
