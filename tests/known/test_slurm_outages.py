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


@known("a server with no lease knows of no booking, and only its own agent takes a loan back")
def test_a_servers_own_loan_carries_no_job_into_a_booking_though_its_agent_dies():
    world = World(default={"pause": "never"})
    world.cluster.book(1500, 60)
    world.slurm.add(1, limit_min=18)
    world.run(5)
    require(world.running() and not world.cluster.asked, "the job did not start freely")
    own = OwnJobs(world.slurm, world.slurm.jobs["1"].nodes[0], world.slurm.now, lambda *_, **__: 0)
    world.run(40, adapter=False)
    own.lend(world.running(), lambda: world.slurm.now)
    world.run(1500 - 45, adapter=False)
    assert not world.running()
