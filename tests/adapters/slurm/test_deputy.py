"""Lending by the agents, while the adapter is dead."""

import pytest

from tests.adapters.slurm.fakes import DAY_S
from wattlease.adapters.slurm.ports import JobStep
from wattlease.model.api import LOAN_SLACK_S


def test_every_limit_outlasts_an_event_that_was_accepted_as_the_adapter_died(world):
    slurm = world.slurm
    slurm.book("class", "g2", 0, 120)
    slurm.add(1, "g1", limit_min=2)
    slurm.add(2, "g2", reservation="class")
    slurm.add(3, "g3")
    slurm.add(9, "login1", limit_min=2)
    world.run()
    world.cluster.begin_event(300)
    world.run(30, adapter=False, deputies=True)
    slurm.add(4, "g4", limit_min=1)
    slurm.step_list = [JobStep("3", "0", 1, slurm.now)]
    world.run(270, adapter=False, deputies=True)
    assert slurm.timed_out == ["9"]


def test_the_adapter_settles_what_a_deputy_lent(world):
    world.slurm.add(1, "g1", limit_min=2, admin_comment="ours")
    world.cluster.begin_event(290)
    world.run(290, adapter=False, deputies=True)
    world.run()
    assert (world.slurm.jobs["1"].limit_min, world.slurm.jobs["1"].admin_comment) == (7, "ours")


def test_a_deputy_and_an_adapter_that_only_seems_silent_lend_once(world):
    world.slurm.add(1, "g1", limit_min=60)
    world.slurm.add(2, "g2", limit_min=60, comment="wattlease:pause=never")
    world.cluster.begin_event(290)
    world.run(300, deputies=True)
    assert [job.limit_min for job in world.slurm.placed()] == [65, 65]
    assert world.logged.count("limit_set") == 4


@pytest.mark.parametrize("deputies", [True, False])
def test_the_day_between_two_events_is_not_lent(world, deputies):
    world.slurm.add(1, "g1", limit_min=3000)
    world.cluster.begin_event(600)
    world.cluster.book(DAY_S, 600)
    world.run(2)
    world.restart()
    world.slurm.now += DAY_S
    world.run(600, adapter=not deputies, deputies=deputies)
    world.run()
    assert 20 <= world.slurm.jobs["1"].limit_min - 3000 <= 20 + 2 * LOAN_SLACK_S / 60
