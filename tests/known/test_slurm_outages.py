from tests.adapters.slurm.fakes import World
from tests.known.marks import known, require
from wattlease.adapters.slurm.own_jobs import OwnJobs
from wattlease.daemons.deputy import PAUSED_S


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


@known("a passing pause must not send every server to slurmctld")
def test_a_job_with_seconds_left_outlasts_a_pause_with_no_adapter_and_no_leader():
    world = World()
    world.slurm.add(1, "g1", limit_min=1)
    world.run(60 - int(PAUSED_S / 2))
    require(world.running(), "the job ended before it was paused")
    own = OwnJobs(world.slurm, "g1", world.slurm.now, lambda *_, **__: None)
    world.run(int(PAUSED_S), adapter=False)
    own.lend(world.running(), lambda: world.slurm.now)
    assert world.running()
