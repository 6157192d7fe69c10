"""Holding starts changes neither whether nor where Slurm would start a granted job."""

import pytest
from msgspec.structs import replace

from tests.adapters.slurm.fakes import DAY_S, policy
from wattlease.adapters.slurm.turns import TURN_S

SERVERS = {"g1", "g2", "g3", "g4", "g5"}


@pytest.fixture
def booked(world):
    world.cluster.book(DAY_S, 60)
    world.cluster.book(2 * DAY_S, 60)
    world.run()
    return world


def is_closed(world) -> bool:
    return [hold.nodes for hold in world.slurm.holds] == [SERVERS] * 2


@pytest.mark.parametrize("kind", ["cron", "licences", "magnetic"])
def test_a_job_that_cannot_be_put_into_a_hold_starts_on_nodes_that_are_granted(booked, kind):
    slurm, home = booked.slurm, "own" * (kind == "licences")
    if kind == "cron":
        slurm.unchangeable = {"1"}
    elif kind == "licences":
        slurm.book("own", "", 0, 9 * DAY_S, "ANY_NODES")
    else:
        slurm.book("own", " ".join(SERVERS), 0, 9 * DAY_S, "MAGNETIC")
    slurm.add(1, limit_min=4000, reservation=home)
    booked.run(20)
    assert not booked.running() and is_closed(booked)
    booked.cluster.grants = 2
    booked.run(10)
    assert booked.running() == ["1"] and slurm.jobs["1"].reservation == home
    assert booked.cluster.asked[-1] == (1, "never", None, False, "full speed")
    assert is_closed(booked)


@pytest.mark.parametrize("fault", ["none", "leader", "adapter"])
def test_opened_nodes_that_no_job_takes_are_closed_again(booked, fault):
    booked.slurm.book("own", "", 0, 9 * DAY_S, "ANY_NODES")
    booked.slurm.add(1, reservation="own")
    booked.slurm.unstartable, booked.cluster.grants = {"1"}, 1
    booked.add_standby()
    booked.run(2)
    assert [len(hold.nodes) for hold in booked.slurm.holds] == [4, 4]
    booked.cluster.down = fault == "leader"
    booked.run(int(TURN_S) + 1, adapter=fault != "adapter")
    assert is_closed(booked)


@pytest.mark.parametrize(
    ("setting", "asks", "running"),
    [
        ("jobs_per_cpu", False, 40),
        ("jobs_per_cpu_if_asked", True, 40),
        ("jobs_per_cpu_if_asked", False, 10),
    ],
)
def test_jobs_share_cpus_as_far_as_their_partition_lets_them(booked, setting, asks, running):
    booked.slurm.settings = policy(**{setting: {"batch": 4}})
    booked.restart()
    booked.cluster.grants = 100
    for id in range(50):
        booked.slurm.add(id, exclusive=False, oversubscribes=asks)
    booked.run(30)
    assert len(booked.running()) == len(booked.cluster.reserved) == running


def test_a_node_that_only_its_partition_names_may_have_any_feature(booked):
    nodes = booked.slurm.nodes
    booked.slurm.nodes = lambda: [replace(node, hidden=True) for node in nodes()]
    booked.slurm.add(1, features="fast", gres=frozenset({"gpu"}))
    booked.cluster.grants = 1
    booked.run(2)
    assert booked.running() == ["1"] and is_closed(booked)


def test_a_waiting_job_that_we_cannot_reckon_with_stops_no_other(booked):
    booked.slurm.add(1, node_count=0, exclusive=False, priority=9)
    booked.slurm.unstartable, booked.cluster.grants = {"1"}, 1
    booked.slurm.add(2)
    booked.run(5)
    assert booked.running() == ["2"] and booked.logged.count("job_passed_over") == 1


def test_a_running_job_that_cannot_be_read_is_reported_and_stops_no_loan(world):
    world.slurm.add(1, "g1", unreadable="'soon' is no time limit")
    world.slurm.add(2, "g2", limit_min=1)
    world.cluster.begin_event(600)
    world.run(600)
    assert world.running() == ["1", "2"] and "cannot read job 1" in world.cluster.fault


def test_an_armed_reserve_holds_starts_and_still_keeps_a_gangs_place(world):
    world.cluster.armed = [(world.slurm.now, world.slurm.now + DAY_S)]
    world.slurm.add(1, "g1", limit_min=1, runs_s=60)
    world.run()
    world.slurm.add(9, node_count=5, priority=9)
    world.slurm.add(2)
    world.run(5)
    assert world.running() == ["1"]
    assert any(name.startswith("wattlease-place-") for name in world.slurm.reserved)
    world.cluster.grants = 2
    world.run(65)
    assert world.running() == ["9"]
