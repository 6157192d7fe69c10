"""Starts while events are booked, near and far."""

import pytest

from tests.adapters.slurm.fakes import DAY_S, OVERTIME_S, policy
from wattlease.adapters.common.lost_time import AHEAD_S
from wattlease.adapters.slurm.holds import LINGER_S, MAX_HOLDS

MONTH_MIN = 30 * 24 * 60


@pytest.fixture
def booked(world):
    world.cluster.book(20 * DAY_S, 1800)
    world.run()
    return world


def test_every_busy_server_is_reported_with_its_last_limit(world):
    world.slurm.settings = policy(overrun_s=60)
    world.slurm.add(1, "g1", "g2", "login1", limit_min=1)
    world.slurm.add(2, "g2", limit_min=MONTH_MIN)
    world.slurm.add(3, "g3")
    world.run()
    report = world.cluster.occupied[0]
    assert report == {"g1": 120, "g2": pytest.approx(30.2 * DAY_S, abs=0.2 * DAY_S), "g3": None}


def test_lent_time_is_reported_as_soon_as_it_is_lent(world):
    world.slurm.add(1, "g1", limit_min=1)
    world.run()
    world.cluster.begin_event(1800)
    world.run(2)
    assert world.cluster.occupied[-1]["g1"] >= 58 + AHEAD_S + OVERTIME_S


def test_only_a_job_that_could_reach_a_far_event_needs_a_grant(booked):
    booked.slurm.add(1, limit_min=2)
    booked.slurm.add(2, limit_min=MONTH_MIN)
    booked.slurm.add(3, exclusive=False)
    booked.run(2)
    assert booked.running() == ["1"]
    for_s = 30 * DAY_S + OVERTIME_S
    assert booked.cluster.asked == [(1, "slice", for_s, False), (1, "never", None, False)]
    booked.cluster.grants = 2
    booked.run(6)
    assert booked.running() == ["1", "2", "3"]


def test_a_job_that_could_overrun_its_limit_into_an_event_needs_one_too(world):
    world.slurm.settings = policy(overrun_s=600)
    world.cluster.book(7200, 60)
    world.slurm.add(1, limit_min=115)
    world.slurm.add(2, limit_min=105)
    world.run(2)
    assert world.running() == ["2"] and world.cluster.asked == [(1, "slice", 7500, False)]


def test_hundreds_of_bookings_take_few_reservations_and_all_are_covered(world):
    for day in range(1, 366):
        world.cluster.book(day * DAY_S, 1800)
    world.run(5)
    world.restart()
    world.run(5)
    assert len(world.slurm.holds) == world.logged.count("reserved") == MAX_HOLDS
    for since, until in world.cluster.windows:
        assert any(it.starts_at <= since and until <= it.ends_at for it in world.slurm.holds)
    world.cluster.windows.clear()
    world.run()
    assert world.slurm.reserved == {}


def test_a_booked_hold_outlives_the_adapter_and_ends_by_itself(world):
    world.cluster.book(600, 60)
    world.run()
    world.slurm.add(1, limit_min=60)
    world.slurm.add(2, limit_min=2)
    world.run(659, adapter=False)
    assert world.slurm.timed_out == ["2"] and world.running() == []
    world.run(int(LINGER_S) + 1, adapter=False)
    assert world.running() == ["1"]


@pytest.mark.parametrize("gang_min", [MONTH_MIN, 10], ids=["gang needs a grant", "it does not"])
@pytest.mark.parametrize("small_min", [MONTH_MIN, 2], ids=["long jobs", "short jobs"])
def test_small_jobs_do_not_pass_a_queued_gang_for_ever(booked, gang_min, small_min):
    booked.cluster.grants = 100
    for n in range(1, 6):
        booked.slurm.add(n, f"g{n}", limit_min=n, runs_s=60 * n)
    booked.slurm.add(9, node_count=5, limit_min=gang_min, priority=9)
    if MONTH_MIN in (gang_min, small_min):  # Otherwise it is all up to Slurm's own backfill.
        for id in range(10, 40):
            booked.slurm.add(id, limit_min=small_min, runs_s=60 * small_min)
    booked.run(305)
    assert booked.running() == ["9"]
    assert (len(booked.slurm.finished) > 5) == ((gang_min, small_min) == (MONTH_MIN, 2))


def test_nodes_do_not_stay_idle_for_a_gang_that_is_refused(booked):
    booked.slurm.add(1, "g1", limit_min=1, runs_s=60)
    booked.slurm.add(9, node_count=5, priority=9)
    booked.slurm.add(2, limit_min=5)
    booked.run(65)
    assert booked.running() == []
    booked.run(30)
    assert booked.running() == ["2"]


def test_a_refused_gang_does_not_stop_a_job_that_would_be_granted(booked):
    booked.cluster.grants, booked.cluster.most_servers = 1, 2
    booked.slurm.add(1, node_count=3, priority=9)
    booked.slurm.add(2)
    booked.run(2)
    assert booked.running() == ["2"]


def test_a_job_that_may_share_keeps_off_the_nodes_of_jobs_that_can_be_sliced(booked):
    booked.slurm.add(1, "g1", "g2", exclusive=False)
    booked.run()
    booked.cluster.grants = 1
    booked.slurm.add(2, exclusive=False)
    booked.run(3)
    job = booked.slurm.jobs["2"]
    assert (job.nodes, job.admin_comment) == (("g3",), "wattlease-excluded=")


def test_joining_a_job_that_can_be_sliced_is_asked_for_as_such(booked):
    booked.slurm.add(1, "g1", "g2", "g3", "g4", "g5", exclusive=False)
    booked.slurm.add(2, exclusive=False)
    booked.run(2)
    assert booked.cluster.asked == [(1, "never", None, True)]


def test_a_job_that_will_not_be_capped_is_asked_for_at_its_peak(world):
    world.slurm.settings = policy(budgeted_accounts=frozenset({"grant"}))
    world.cluster.book(DAY_S, 60)
    world.slurm.add(1, account="grant")
    world.run(2)
    assert world.cluster.asked == [(1, "never", None, False, "full speed")]


def test_a_granted_job_stays_out_of_other_peoples_reservations(booked):
    booked.slurm.book("class", "g1 g2", DAY_S, 3600)
    booked.cluster.grants = 1
    booked.slurm.add(1, excluded=frozenset({"g3"}))
    booked.run(2)
    assert booked.slurm.jobs["1"].nodes == ("g4",)


@pytest.mark.parametrize("starts", [True, False])
def test_a_job_of_another_reservation_is_admitted_and_then_is_its_own_again(booked, starts):
    booked.slurm.book("a class", "g4", 0, 40 * DAY_S)
    booked.slurm.add(1, reservation="a class", excluded=frozenset({"g2"}), admin_comment="ours")
    booked.slurm.unstartable = set() if starts else {"1"}
    booked.cluster.grants = 1
    booked.run()
    booked.restart()
    booked.run(2)
    job, note = booked.slurm.jobs["1"], " wattlease-excluded=g2" * starts
    comment = job.admin_comment.partition(" wattlease-lent")[0]
    assert (job.reservation, comment) == ("a class", "ours" + note)
    assert job.nodes == ("g4",) if starts else job.excluded == {"g2"}


@pytest.mark.parametrize("alike", [True, False])
def test_jobs_that_cannot_use_their_grants_do_not_keep_the_hold_on(world, alike):
    world.slurm.add(99, "g1", "g2", "g3", "g4")
    world.cluster.begin_event(15)
    world.cluster.grants = 1000
    for id in range(30):
        world.slurm.add(id, priority=9, memory="1T" if alike else f"{id}T")
        world.slurm.unstartable.add(str(id))
    world.slurm.add(50)
    world.run(20 if alike else 15 + int(LINGER_S) + 2)
    assert "50" in world.running() and not world.slurm.held


def test_a_stream_of_new_jobs_does_not_keep_the_hold_on(world):
    world.cluster.begin_event(15)
    world.cluster.grants = 1000
    for id in range(15 + int(LINGER_S) + 10):
        world.slurm.jobs.clear()
        world.slurm.add(id)
        world.run()
    assert not world.slurm.held


def test_no_grant_is_spent_on_a_job_that_no_free_node_suits(booked):
    booked.slurm.add(9, "g1")
    booked.cluster.grants = 9
    booked.slurm.add(1, required=frozenset({"g1"}))
    booked.slurm.add(2, features="fast&ib")
    booked.slurm.add(3, gres=frozenset({"fpga"}))
    booked.slurm.add(4, reason="ReservationDeleted", priority=0)
    booked.run(2)
    assert booked.cluster.asked == []
