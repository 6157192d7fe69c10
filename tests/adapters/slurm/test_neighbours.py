"""A grant covers what a start does to other jobs, and the leader is told of all that runs."""

import pytest

from tests.adapters.slurm.fakes import DAY_S, EPOCH, policy

ALL = "g1", "g2", "g3", "g4", "g5"
FIXED = {"qos": "trial", "exclusive": False}
PLAIN = {"exclusive": False}


@pytest.fixture
def booked(world):
    world.slurm.settings = policy(budgeted_qos=frozenset({"trial"}))
    world.cluster.book(DAY_S, 60)
    return world


@pytest.fixture
def armed(world):
    world.cluster.armed = [(EPOCH, EPOCH + DAY_S)]
    return world


def test_a_job_that_joins_another_under_a_reserve_is_registered(armed):
    armed.slurm.add(1, *ALL, **PLAIN)
    armed.run()
    armed.cluster.grants = 1
    armed.slurm.add(2, **PLAIN)
    armed.run(3)
    assert armed.sliced()["g1"] == ["1", "2"]


def test_the_prolog_lets_no_job_join_one_that_would_have_to_be_thawed_for_it(world):
    world.slurm.settings = policy(has_our_prolog=True)
    world.slurm.add(1, "g1", **PLAIN)
    world.cluster.begin_event(60)
    world.cluster.grants = 9
    world.run(3)
    world.slurm.add(2, "g1", state="CONFIGURING", **PLAIN)
    world.run(50)
    assert world.running() == ["1"] and len(world.cluster.views) == 1
    world.run(15)
    assert world.sliced() == {"g1": ["1", "2"]}


def test_a_job_that_is_resumed_under_a_hold_can_be_sliced_again(armed):
    armed.slurm.add(1, "g1", state="SUSPENDED")
    armed.run(2)
    armed.slurm.change("1", state="RUNNING")
    armed.run(2)
    assert armed.sliced() == {"g1": ["1"]}


def test_a_raise_that_writes_over_our_note_still_needs_a_grant(booked):
    booked.slurm.add(1, "g1", limit_min=10)
    booked.run(2)
    booked.slurm.change("1", limit_min=6000, admin_comment="ticket 4711")
    booked.run(2)
    job = booked.slurm.jobs["1"]
    assert job.limit_min == 10 and job.admin_comment.startswith("ticket 4711 wattlease-lent=")


def test_a_note_that_is_written_over_is_put_back_for_the_next_adapter(booked):
    booked.slurm.add(1, "g1", limit_min=10)
    booked.run(2)
    note = booked.slurm.jobs["1"].admin_comment.replace("=0min", "=7min")
    for comment in (note, "ticket"):
        booked.slurm.change("1", admin_comment=comment)
        booked.run()
    assert booked.slurm.jobs["1"].admin_comment == f"ticket {note}"


@pytest.mark.parametrize("gang_first", [False, True])
def test_a_start_that_puts_a_gang_at_full_speed_is_asked_for_so(booked, gang_first):
    booked.slurm.add(1, *ALL[: 5 if gang_first else 1], **PLAIN if gang_first else FIXED)
    booked.slurm.add(2, node_count=1 if gang_first else 5, **FIXED if gang_first else PLAIN)
    booked.run(2)
    assert booked.cluster.asked == [(5, "never", None, True, "full speed")]
    assert booked.cluster.named == [(ALL, False)]


def test_a_gang_keeps_off_the_node_of_a_job_that_can_be_lent_nothing(booked):
    booked.slurm.add(1, "g1", **FIXED)
    booked.slurm.add(2, node_count=4, **PLAIN)
    booked.cluster.grants = 1
    booked.run(3)
    assert booked.slurm.jobs["2"].nodes == ALL[1:]


@pytest.mark.parametrize("priority", [1, 9])
def test_of_two_that_wait_together_the_second_is_asked_for_with_both(booked, priority):
    booked.slurm.add(1, priority=5, **FIXED)
    booked.slurm.add(2, node_count=5, priority=priority, **PLAIN)
    booked.cluster.grants = 2
    booked.run(4)
    assert booked.running() == ["1", "2"]
    assert booked.cluster.asked[1] == (5, "never", None, True, "full speed")
