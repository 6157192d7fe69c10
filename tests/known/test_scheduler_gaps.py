"""A loan that nobody grants."""

from tests.adapters.slurm.fakes import OVERTIME_S, World
from tests.known.marks import known, require


@known("a loan for a failure passes no gate, since to refuse it would kill the job")
def test_time_that_is_lent_for_a_failure_carries_no_job_into_a_booking():
    world = World(default={"pause": "never"})
    world.cluster.book(1500 + OVERTIME_S, 60)
    world.slurm.add(1, limit_min=18)
    world.run(5)
    require(world.running() and not world.cluster.asked, "the job needed a grant")
    world.cluster.down = True
    world.run(900)
    world.cluster.down = False
    world.run(600 + OVERTIME_S)
    assert not world.running()
