"""A start that ends before a booking, but suspends jobs that then would not."""

import pytest

from tests.adapters.slurm.fakes import DAY_S, OVERTIME_S, World, policy
from wattlease.adapters.slurm.parts import named_jobs

ALL = "g1", "g2", "g3", "g4", "g5"
BOOKED_S = 15 * 60 + 2 * OVERTIME_S
"""The victim and the job that suspends it may both take their overtime."""


def suspending(suspends=True):
    world = World(default={"pause": "never"})
    world.slurm.settings = policy(
        tiers={"urgent": 9}, preemptible_partitions=frozenset({"batch"}), suspends=suspends
    )
    return world


def urgent(world, limit_min):
    world.slurm.add(9, partitions=("urgent", "batch"), limit_min=limit_min)
    world.run()
    return world.slurm.jobs["9"]


def is_held(world, for_s):
    return any(it.overlaps(world.slurm.now, world.slurm.now + for_s) for it in world.slurm.holds)


@pytest.mark.parametrize("suspends", [True, False])
def test_a_start_is_held_if_the_job_that_it_suspends_would_then_run_into_a_booking(suspends):
    """The victim's clock stops for 8 minutes, so its 10 would end after the booking's 15."""
    world = suspending(suspends)
    world.slurm.add(1, *ALL, limit_min=10)
    world.cluster.book(BOOKED_S, 60)
    for _ in range(400):
        world.run()
        assert is_held(world, 5 * 60) == suspends and not is_held(world, 2 * 60)


def test_it_is_asked_for_with_its_victims_servers_and_the_time_that_they_have_left():
    world = suspending()
    world.slurm.add(1, *ALL, limit_min=10)
    world.cluster.book(BOOKED_S, 60)
    assert urgent(world, 8).reservation == ""
    assert world.cluster.asked == [(5, "never", 18 * 60 + OVERTIME_S, True)]
    world.cluster.grants = 1
    world.run(6)
    job = world.slurm.jobs["9"]
    assert (job.reservation, job.excluded) == (world.slurm.holds[-1].name, set(ALL[1:]))


@pytest.mark.parametrize(("limit_min", "servers"), [(8, 5), (20, 5)])
def test_a_victim_that_allows_freezing_is_asked_for_too_since_it_would_only_be_sliced(
    limit_min, servers
):
    world = suspending()
    world.slurm.add(1, *ALL, limit_min=10, comment="wattlease:pause=freeze")
    world.cluster.book(BOOKED_S, 60)
    urgent(world, limit_min)
    assert [asked[0] for asked in world.cluster.asked] == [servers]


def test_it_is_kept_to_the_nodes_whose_jobs_have_the_time():
    world = suspending()
    world.slurm.add(1, *ALL[:4], limit_min=10)
    world.slurm.add(2, "g5", limit_min=3)
    world.cluster.book(BOOKED_S, 60)
    world.cluster.grants = 1
    assert urgent(world, 8).excluded == set(ALL[:4])
    assert world.cluster.asked == [(1, "never", 8 * 60 + OVERTIME_S, True)]


def test_it_is_not_confined_to_a_node_that_another_urgent_job_has_taken():
    world = suspending()
    world.slurm.add(1, "g1", limit_min=10, state="SUSPENDED")
    world.slurm.add(2, "g1", limit_min=10, partitions=("urgent",))
    world.slurm.add(3, *ALL[1:], limit_min=10)
    world.cluster.book(BOOKED_S, 60)
    world.cluster.grants = 1
    assert "g1" in urgent(world, 8).excluded


def test_no_second_start_adds_unseen_to_a_suspension():
    world = suspending()
    world.slurm.add(1, *ALL, limit_min=10, state="SUSPENDED")
    world.cluster.book(BOOKED_S, 60)
    world.run()
    assert is_held(world, 60)


def test_the_hold_seldom_moves_and_lapses_with_the_adapter():
    world = suspending()
    world.slurm.add(1, *ALL, limit_min=24 * 60)
    world.cluster.book(DAY_S + 3600, 60)
    world.run(3600)
    assert world.logged.count("reserved") <= 6
    world.slurm.now += 2 * 3600
    assert not is_held(world, 12 * 3600)


def test_a_job_that_a_booking_counts_on_keeps_its_measured_stop_through_a_suspension():
    """The leader keeps the measure with the registration, and makes none just before an event."""
    world = World()
    world.slurm.add(1, "g1")
    world.cluster.book(115, 20)
    world.run(2)
    measured = [view.id for view in world.cluster.live]
    for state, for_s in (("SUSPENDED", 73), ("RUNNING", 40)):
        world.slurm.change("1", state=state)
        world.run(for_s)
    assert [view.id for view in world.cluster.live] == measured


def test_a_job_that_was_suspended_for_another_can_be_throttled_once_it_has_resumed():
    """It is registered anew, and a new job's throttle counts from its start."""
    world = World()
    world.slurm.add(1, "g1")
    world.cluster.book(DAY_S, 60)
    world.run(2)
    world.slurm.change("1", state="SUSPENDED")
    world.slurm.add(2, "g1", limit_min=10, runs_s=10)
    world.run(15)
    world.slurm.change("1", state="RUNNING")
    world.run(2)
    [view] = world.cluster.live
    assert view.spec.pause == "slice" and named_jobs(view.spec) == ["1"]
    assert not view.spec.tenants or view.spec.tenants.unsliced_share == 0
