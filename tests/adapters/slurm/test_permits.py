"""The starts that no hold stops wait in the prolog, unless they are granted."""

import pytest

from tests.adapters.slurm.fakes import DAY_S, OVERTIME_S, World, policy
from wattlease.adapters.slurm.holds import LINGER_S


@pytest.fixture
def world():
    world = World()
    world.slurm.settings = policy(has_our_prolog=True)
    world.add_standby()
    world.run()
    return world


def test_a_job_that_meets_no_event_waits_only_for_one_pass(world):
    world.cluster.book(DAY_S, 60)
    world.slurm.add(1, limit_min=60)
    world.slurm.add(2, "login1", state="CONFIGURING")
    world.run(2)
    assert world.running() == ["1", "2"] and not world.cluster.asked


def test_a_granted_job_is_not_asked_for_again(world):
    world.cluster.begin_event(600)
    world.cluster.grants = 1
    world.run()
    world.slurm.add(1)
    world.run(2)
    assert world.running() == ["1"] and len(world.cluster.asked) == 1


def start_unheld(world, way):
    slurm = world.slurm
    if way == "before the hold":
        slurm.add(1)
        world.cluster.begin_event(600)
    else:
        world.cluster.begin_event(600)
        world.run()
        slurm.book("repairs", "g1", 0, DAY_S, way)
        slurm.add(1, reservation=slurm.holds[0].name if way == "names the hold" else "repairs")
    slurm.schedule()
    assert slurm.jobs["1"].state == "CONFIGURING"


@pytest.mark.parametrize("adapter", [True, False], ids=["active alive", "active dead"])
@pytest.mark.parametrize("way", ["before the hold", "MAINT", "OVERLAP", "names the hold"])
def test_a_job_that_got_past_the_hold_waits_for_a_grant(world, way, adapter):
    start_unheld(world, way)
    world.run(100, adapter)
    assert not world.running() and not world.registered() and not world.cluster.occupied[-1]
    world.cluster.grants = 1
    world.run(2, adapter)
    assert world.running() == ["1"] and world.registered() == [("slurm:1", "g1", "slice")]


def test_with_every_adapter_dead_it_waits_until_the_event_is_over(world):
    start_unheld(world, "MAINT")
    world.run()
    world.standby = None
    world.run(600, adapter=False)
    assert not world.running()
    world.run(int(LINGER_S), adapter=False)
    assert world.running() == ["1"]


def test_with_no_adapter_and_no_event_a_job_starts_by_itself(world):
    world.standby = None
    world.slurm.add(1)
    world.run(31, adapter=False)
    assert world.running() == ["1"]


def test_a_job_whose_sites_own_prolog_is_slow_is_judged_again(world):
    world.slurm.own_prolog_s = 1000
    world.cluster.book(600 + OVERTIME_S + 100, 600)
    world.slurm.add(1, limit_min=10)
    world.run(1100)
    assert world.slurm.jobs["1"].state == "CONFIGURING" and world.cluster.asked


def test_jobs_that_take_turns_on_a_cpu_count_as_lasting_that_much_longer(world):
    world.slurm.settings = policy(has_our_prolog=True, suspends=True, jobs_per_cpu={"batch": 4})
    world.restart()
    world.cluster.book(3600, 60)
    world.slurm.add(1, limit_min=20, exclusive=False)
    world.run(5)
    assert not world.running() and world.cluster.asked[0][2] == 4 * 1200 + OVERTIME_S
    world.cluster.grants = 1
    world.run(8)
    assert world.running() == ["1"] and world.cluster.occupied[-1]["g1"] > 4 * 1200


@pytest.mark.parametrize("way", ["MAINT", "names the hold"])
def test_a_job_that_gets_past_the_hold_while_no_leader_answers_waits(world, way):
    start_unheld(world, way)
    world.cluster.down = True
    world.run(590)
    assert not world.running()


def test_a_granted_job_whose_limit_slurm_will_not_raise_is_asked_for_at_full_speed(world):
    world.cluster.book(3600, 600)
    world.cluster.grants, world.slurm.unraisable = 1, {"1"}
    world.run()
    world.slurm.add(1, limit_min=600)
    world.run(20)
    assert not world.running() and "full speed" in world.cluster.asked[-1]
    world.cluster.grants = 1
    world.run(10)
    assert world.running() == ["1"]


def test_a_job_that_is_refused_does_not_put_its_neighbours_at_full_speed(world):
    world.slurm.add(2, "g1", exclusive=False)
    world.run(2)
    world.cluster.begin_event(600)
    world.run()
    before = [view.id for view in world.cluster.live]
    world.slurm.scripts["1"] = "srun --wait=60 train"
    world.slurm.add(1, "g1", state="CONFIGURING", exclusive=False)
    world.run(5)
    assert world.running() == ["2"] and [view.id for view in world.cluster.live] == before != []
