from tests.adapters.slurm.fakes import World
from tests.known.marks import known, require
from wattlease.adapters.slurm.ports import JobStep


@known("Slurm can move the limit of only its first component")
def test_a_booking_can_still_freeze_a_job_that_begins_a_heterogeneous_step_with_a_limit():
    world = World(default={"pause": "freeze"})
    world.slurm.add(1, "g1", "g2")
    world.cluster.book(600, 60)
    world.run()
    require(counted := world.registered(), "the job was not registered")
    world.slurm.step_list = [JobStep("1", f"0+{n}", 30, world.slurm.now) for n in (0, 1)]
    world.run(3)
    assert world.registered() == counted
