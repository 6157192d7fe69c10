import pytest

from tests.adapters.slurm.fakes import World
from wattlease.adapters.slurm.ports import Policy


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a hold sees only the job's own limit"
)
def test_a_start_is_held_if_the_job_that_it_suspends_would_then_run_into_a_booking():
    """The victim's clock stops for 8 minutes, so its 10 would end after the booking's 15."""
    world = World(default={"pause": "never"})
    world.slurm.settings = Policy(tiers={"urgent": 9}, preemptible_partitions=frozenset({"batch"}))
    world.slurm.add(1, "g1", "g2", "g3", "g4", "g5", limit_min=10)
    world.cluster.book(15 * 60, 60)
    world.run(2)
    assert any(hold.overlaps(world.slurm.now, world.slurm.now + 480) for hold in world.slurm.holds)
