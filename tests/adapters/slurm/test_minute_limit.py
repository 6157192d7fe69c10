"""Under `ramp_mw_per_min` the leader asks for a short hold at all times."""

from collections import Counter

from tests.adapters.slurm.fakes import World


class PacedWorld(World):
    def __init__(self) -> None:
        super().__init__(ramp_mw_per_min=0.02)
        report = self.cluster.report_occupancy

        def report_occupancy(*terms, **more):
            self.cluster.begin_event(60)
            try:
                return report(*terms, **more)
            finally:
                self.cluster.windows.clear()

        self.cluster.report_occupancy = report_occupancy


def with_backlog() -> World:
    world = PacedWorld()
    for id in range(5):
        world.slurm.add(id)
    world.run(2)
    return world


def test_with_no_leader_the_hold_is_kept_on():
    world = with_backlog()
    world.cluster.down = True
    world.run(600)
    world.restart()
    world.run(600)
    assert world.running() == []
    world.cluster.down, world.cluster.grants = False, 2
    world.run(3)
    assert world.running() == ["0", "1"]


def test_with_no_adapter_the_hold_ends_in_steps_that_fit_a_minute():
    world = with_backlog()
    world.run(900, adapter=False)
    assert list(Counter(job.started_at for job in world.slurm.placed()).values()) == [1] * 5


def test_a_job_joins_one_that_can_be_sliced_if_there_are_no_other_nodes():
    world = PacedWorld()
    world.slurm.add(1, "g1", "g2", "g3", "g4", "g5", exclusive=False)
    world.slurm.add(2, exclusive=False)
    world.cluster.grants = 1
    world.run(4)
    assert world.sliced()["g1"] == ["1", "2"]
