from tests.adapters.slurm.fakes import World
from tests.known.marks import known, require


@known("only the adapter lets jobs in one by one, and a hold must end by itself")
def test_a_backlog_does_not_start_all_at_once_after_an_event_that_the_adapter_died_in():
    world = World()
    world.cluster.begin_event(60)
    world.run()
    for number in range(5):
        world.slurm.add(number)
    world.run(5)
    require(not world.running(), "the hold kept no job out")
    for _ in range(600):
        if not world.running():
            world.run(adapter=False)
    require(world.running(), "the hold never ended")
    assert len(world.running()) < 5
