"""Two controllers that come back on old disks at once."""

import pytest

from tests.raft.cluster import Cluster, Violation
from tests.raft.test_restarts import cast


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the four that answer cannot tell this from a power loss that one did not survive",
)
def test_an_entry_outlives_two_old_disks_while_its_third_holder_is_down():
    cluster = Cluster("abcde")
    leader, *holders, one_behind, other_behind = cast(cluster)
    old_disks = {name: cluster.machines[name].disk.copy() for name in holders}
    cluster.isolate(one_behind, other_behind)
    cluster.propose(leader, b"acknowledged")
    cluster.run(0.1)
    cluster.crash(*"abcde")
    cluster.cut.clear()
    for name in (*holders, one_behind, other_behind):
        cluster.start(name, old_disks.get(name))
    lost = None
    try:
        cluster.run(3)
    except Violation as violation:
        lost = violation
    assert lost is None
