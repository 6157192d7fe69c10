# A run never healed, since the simulator emptied a disk in a cluster of two

**Found** by a sweep: plan 83410301, "the jobs were never listed".

**Cause.** A controller had been removed from a cluster of three, to be replaced. Before it was added again, the leader's disk was wiped. An empty disk is not refilled
from a log of two members, since the other may have missed a third, so the cluster waited for an override. That is what the manual says it does, and
`test_an_empty_disk_is_not_refilled_from_a_log_of_under_three_members` holds it.

The simulator keeps disk faults to the stated assumptions, and knew only the first of them: one bad disk at a time. It now knows the second, three members or more.
The product is unchanged.
