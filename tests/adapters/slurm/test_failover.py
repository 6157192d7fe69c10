"""Adapters, agents and leaders die, and Slurm neither kills a job nor starts one for that."""

from collections import Counter

import pytest

from tests.adapters.slurm.fakes import DAY_S, OVERTIME_S, FakeCluster, World
from wattlease.adapters.slurm.holds import LINGER_S
from wattlease.adapters.slurm.ports import JobStep
from wattlease.adapters.slurm.stairs import STAIR_S
from wattlease.model.api import LOAN_SLACK_S

TAKEOVER_S = 12


def test_a_standby_changes_nothing_until_the_active_adapter_is_gone(world):
    world.slurm.comments["g1"] = "the site's own"
    world.add_standby()
    world.run(60)
    assert Counter(world.logged) == {"active": 1, "standing_by": 1}
    assert len(world.cluster.occupied) == 60
    world.cluster.book(DAY_S, 60)
    world.run(TAKEOVER_S, adapter=False)
    assert world.slurm.holds and world.slurm.comments["g1"].startswith("the site's own wattlease-")
    reports = len(world.cluster.occupied)
    world.run(60)  # The first had only been stalled.
    assert len(world.cluster.occupied) == reports + 60 and world.logged.count("active") == 2


def test_an_adapter_that_is_stopped_hands_over_at_once(world):
    world.add_standby()
    world.run(5)
    world.adapter.stop(world.slurm.now)
    world.run(adapter=False)
    assert world.logged.count("active") == 2


@pytest.mark.parametrize("cut_off", ["first", "second"])
def test_an_adapter_that_is_cut_off_from_the_leader_lends_nothing_while_another_is_not(
    world, cut_off
):
    unreachable = FakeCluster(world.slurm)
    unreachable.down = True
    world.adapter, world.standby = (
        world.new_adapter(name, unreachable if name == cut_off else None)
        for name in ("first", "second")
    )
    world.slurm.add(1, "g1", limit_min=60)
    world.run(600)
    assert world.slurm.jobs["1"].limit_min == 60 and len(world.cluster.occupied) > 600 - 20


def test_every_limit_outlasts_an_event_that_was_accepted_as_the_active_adapter_died(world):
    slurm = world.slurm
    slurm.book("class", "g2", 0, 120)
    slurm.add(1, "g1", limit_min=2)
    slurm.add(2, "g2", reservation="class")
    slurm.add(3, "g3")
    slurm.add(9, "login1", limit_min=2)
    world.add_standby()
    world.run()
    world.cluster.begin_event(900)
    world.run(30, adapter=False)
    slurm.add(4, "g4", limit_min=1)
    slurm.step_list = [JobStep("3", "0", 1, slurm.now)]
    world.run(870, adapter=False)
    assert slurm.timed_out == ["9"]


def test_every_limit_outlasts_an_event_whose_active_adapter_and_controllers_all_died(world):
    slurm = world.slurm
    slurm.book("class", "g1", 0, 40)
    slurm.add(1, "g1", limit_min=2, het_id="1")
    slurm.add(2, "login1", limit_min=1, het_id="1")
    slurm.add(3, "g1", reservation="class")
    slurm.add(4, "login2", limit_min=2)
    slurm.step_list = [JobStep("1", "0", 1, slurm.now)]
    world.add_standby()
    world.run(20)
    world.cluster.begin_event(300)
    world.cluster.down = True
    world.run(5000, adapter=False)
    assert slurm.timed_out == ["4"]


@pytest.mark.parametrize("stepped", [False, True])
@pytest.mark.parametrize("leader_returns", [False, True])
def test_a_job_with_seconds_left_outlasts_a_pause_with_no_adapter_and_no_leader(
    world, leader_returns, stepped
):
    world.slurm.add(1, "g1", limit_min=None if stepped else 1)
    world.slurm.step_list = [JobStep("1", "0", 1, world.slurm.now)] * stepped
    world.run(58)
    world.cluster.down = True
    world.run(OVERTIME_S - 5, adapter=False)
    world.cluster.down = not leader_returns
    world.restart()
    world.run(5)
    assert world.running() and world.slurm.jobs["1"].limit_min == (None if stepped else 6)


def test_with_every_adapter_dead_for_longer_than_the_overtime_a_job_reaches_its_limit(world):
    """This site has no prolog, whose script would lend the time."""
    world.slurm.add(1, "g1", limit_min=1)
    world.cluster.book(30, 1800)
    world.run()
    world.run(59 + OVERTIME_S, adapter=False)
    assert world.running()
    world.run(2, adapter=False)
    assert world.slurm.timed_out == ["1"]


def test_a_step_that_a_booking_could_slow_outlasts_it_with_every_adapter_dead(world):
    world.slurm.add(1, "g1")
    world.slurm.step_list = [JobStep("1", "0", 20, world.slurm.now)]
    world.cluster.book(30, 1800)
    world.run()
    world.run(1900, adapter=False)
    assert world.running()


def test_so_does_one_that_a_reserve_could_slow(world):
    world.slurm.add(1, "g1")
    world.slurm.step_list = [JobStep("1", "0", 20, world.slurm.now)]
    world.cluster.armed = [(world.slurm.now, world.slurm.now + 86_400)]
    world.run()
    world.cluster.begin_event(1800)
    world.run(1900, adapter=False)
    assert world.running()


def test_two_adapters_that_both_act_lend_once(world):
    world.slurm.comment_node = lambda node, comment: None
    world.slurm.add(1, "g1", limit_min=60, admin_comment="ours")
    world.add_standby()
    world.cluster.begin_event(290)
    world.run(300)
    assert world.logged.count("active") == 2 and world.logged.count("limit_set") == 1
    job = world.slurm.jobs["1"]
    assert job.limit_min == 65 and job.admin_comment.startswith("ours ")


@pytest.mark.parametrize("successor", ["first", "second"])
def test_the_day_between_two_events_is_not_lent(world, successor):
    world.slurm.add(1, "g1", limit_min=3000)
    world.cluster.begin_event(600)
    world.cluster.book(DAY_S, 600)
    world.run(2)
    world.adapter = world.new_adapter(successor)
    world.slurm.now += DAY_S
    world.run(601)
    assert 20 <= world.slurm.jobs["1"].limit_min - 3000 <= 20 + LOAN_SLACK_S / 60


@pytest.mark.parametrize("adapter", [True, False])
def test_a_server_that_is_cut_off_carries_no_job_into_a_booking(adapter):
    world = World(default={"pause": "never"})
    world.cluster.book(1500 + OVERTIME_S, 60)
    world.slurm.add(1, limit_min=18)
    world.run(5)
    assert world.running() and not world.cluster.asked
    world.cluster.capped = {"g1"}
    world.run(40, adapter)
    world.cluster.capped = set()
    world.run(1500 + OVERTIME_S - 45, adapter)
    assert not world.running()


def test_with_every_adapter_dead_a_backlog_starts_within_the_ramp_limit():
    world = World(ramp_mw_per_s=0.012)  # Two servers' worth.
    world.cluster.begin_event(60)
    world.run()
    for number in range(5):
        world.slurm.add(number)
    world.run(5)
    assert not world.running()
    world.run(60 + int(LINGER_S + 2 * STAIR_S), adapter=False)
    starts = Counter(job.started_at for job in world.slurm.placed())
    assert list(starts.values()) == [2, 2, 1]


def test_with_an_adapter_alive_no_step_outlasts_the_hold():
    world = World(ramp_mw_per_s=0.012)
    world.cluster.begin_event(60)
    world.run(5)
    assert len(world.slurm.reserved) == 3
    world.run(60)
    assert world.slurm.reserved == {}


def test_an_adapter_that_returns_while_a_hold_ends_in_steps_lets_the_rest_in_one_by_one():
    world = World(ramp_mw_per_s=0.012)
    world.cluster.begin_event(60)
    world.run()
    for number in range(5):
        world.slurm.add(number)
    world.run(65 + int(LINGER_S), adapter=False)
    world.restart()
    world.run(5)
    assert len(world.running()) == 2
