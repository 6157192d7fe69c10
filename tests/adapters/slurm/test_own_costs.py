"""What we do to keep a job alive must not be what kills it."""

import pytest

from tests.adapters.slurm.fakes import EPOCH, OVERTIME_S, policy
from wattlease.adapters.slurm.parsing import LIMIT_CHECK_S
from wattlease.adapters.slurm.ports import JobStep


def run_boxed_steps(world, count, adapter=lambda _: True):
    """Each runs until one of Slurm's looks finds it past its minute. Gives the time for all."""
    slurm = world.slurm
    for number in range(count):
        slurm.step_list = [JobStep("1", str(number), 1, slurm.now)]
        while slurm.step_list:
            [step] = slurm.step_list
            if adapter(slurm.now - step.started_at):
                world.adapter.step(slurm.now)
            slurm.now += 1
            [step] = slurm.step_list
            if (
                slurm.now % LIMIT_CHECK_S == 0
                and slurm.now >= step.started_at + 60 * step.limit_min
            ):
                slurm.step_list = []
    return slurm.now - EPOCH


def test_steps_that_run_to_their_limits_take_no_longer_for_us(world):
    world.slurm.add(1, "g1", limit_min=21)
    assert run_boxed_steps(world, 20) == 20 * 60
    assert world.slurm.jobs["1"].limit_min == 21


def test_a_job_is_lent_the_time_by_which_a_late_adapter_lengthens_its_steps(world):
    world.slurm.add(1, "g1", limit_min=21)
    assert run_boxed_steps(world, 20, adapter=lambda age_s: not 56 < age_s < 62) == 30 * 60
    world.run()
    assert world.slurm.jobs["1"].limit_min == 31


def test_a_step_gets_back_the_seconds_of_a_slowing_that_earns_no_loan(world):
    world.slurm.add(1, "g1")
    world.slurm.step_list = [JobStep("1", "0", 2, EPOCH)]
    for capped in (set(), {"g1"}, set(), {"g1"}, set()):
        world.cluster.capped = capped
        world.run(10)
    while world.running():
        world.run()
    assert world.slurm.now - EPOCH == pytest.approx(140, abs=1)


def test_no_job_is_slowed_where_srun_kills_stragglers(world):
    world.slurm.settings = policy(kills_stragglers=True)
    world.slurm.add(1, "g1")
    world.run()
    assert [(x.spec.pause, x.spec.full_speed) for x in world.cluster.live] == [("never", True)]


@pytest.mark.parametrize("limit_min", [600, None])
def test_a_job_that_was_lent_time_goes_on_in_a_reservation_that_is_extended(world, limit_min):
    world.slurm.book("project", "g1", 0, 120)
    world.slurm.add(1, "g1", reservation="project", limit_min=limit_min)
    world.cluster.book(5, 10)
    world.run(110)
    world.slurm.book("project", "g1", -110, 1200)
    world.restart()
    world.run(1000)
    assert world.slurm.jobs["1"].reservation == "project"
    while world.running():
        world.run()
    assert world.slurm.now - EPOCH == pytest.approx(1200 + 60 + OVERTIME_S, abs=2)


def test_a_raise_is_asked_for_as_the_same_job_running_on(world):
    world.cluster.book(7200, 60)
    world.slurm.add(1, "g1", "g2", "login1", limit_min=10)
    world.run(2)
    world.slurm.change("1", limit_min=600)
    world.restart()
    world.run(2)
    assert len(world.cluster.asked) == 1 and world.cluster.named == [(("g1", "g2"), True)]
