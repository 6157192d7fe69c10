"""No job may die because it was slowed."""

import pytest

from tests.adapters.slurm.fakes import DAY_S, EPOCH
from wattlease.adapters.slurm.ports import JobStep, Policy, SlurmSilentError
from wattlease.api.errors import ApiError
from wattlease.model.api import LOAN_SLACK_S

NEVER = "wattlease:pause=never"


def through_an_event(world, for_s: int = 600) -> None:
    """The adapter sees it begin, dies, and is back for the end."""
    world.run()
    world.cluster.begin_event(for_s)
    world.run(3)
    world.run(for_s - 10, adapter=False)
    world.restart()
    world.run(10)


def test_a_steps_own_limit_is_moved_by_the_time_lost(world):
    world.slurm.add(1, "g1")
    world.slurm.step_list = [
        JobStep("1", "0", 1, world.slurm.now),
        JobStep("1", "4", 7, world.slurm.now),
    ]
    through_an_event(world, 590)
    assert [step.limit_min for step in world.slurm.steps()] == [11, 17]
    assert (world.slurm.jobs["1"].limit_min, world.slurm.jobs["1"].admin_comment) == (None, "")


def test_every_component_is_lent_time_when_one_is_slowed(world):
    world.slurm.add(1, "g1", het_id="1", limit_min=60)
    world.slurm.add(2, "g2", het_id="1", limit_min=2, comment=NEVER)
    world.slurm.add(3, "login1", het_id="1", limit_min=2)
    through_an_event(world)
    assert world.running() == ["1", "2", "3"]


def test_every_job_on_a_capped_node_is_lent_time(world):
    world.slurm.add(1, "g1", limit_min=60)
    world.slurm.add(2, "g1", limit_min=2)
    world.cluster.capped = {"g1"}
    through_an_event(world)
    assert world.running() == ["1", "2"]


def test_outside_an_event_only_a_lasting_cap_earns_time(world):
    world.slurm.add(1, "g1", limit_min=2)
    world.slurm.add(2, "g2", limit_min=2)
    world.cluster.capped = {"g1", "g2"}
    world.run(10)
    world.cluster.capped = {"g1"}
    world.run(600)
    assert world.running() == ["1"]


@pytest.mark.parametrize("limit_min", [None, 1, 600])
def test_a_reservations_end_is_moved_for_the_job_by_the_time_lost(world, limit_min):
    world.slurm.book("class", "g1", 0, 60)
    world.slurm.add(1, "g1", reservation="class", limit_min=limit_min)
    through_an_event(world, 590)
    assert world.slurm.jobs["1"].limit_min == 11


def test_a_job_stays_in_a_reservation_that_is_long_enough(world):
    world.slurm.book("class", "g1", 0, 7200)
    world.slurm.add(1, "g1", reservation="class", limit_min=5)
    through_an_event(world)
    assert world.slurm.jobs["1"].reservation == "class"


def test_a_booked_event_kills_no_job_although_the_adapter_is_dead_throughout(world):
    world.slurm.add(1, "g1", limit_min=3)
    world.slurm.step_list = [JobStep("1", "0", 3, world.slurm.now)]
    world.cluster.book(120, 1790)
    world.run(3)
    world.run(1910, adapter=False)
    world.restart()
    world.run(2)
    assert (world.slurm.jobs["1"].limit_min, world.slurm.steps()[0].limit_min) == (35, 33)


def test_time_lent_early_is_taken_back_from_a_job_that_is_not_slowed(world):
    world.slurm.add(1, "g1", limit_min=3, comment=NEVER)
    world.slurm.add(2, "g2", limit_min=70, comment=NEVER)
    world.slurm.add(3, "g3", limit_min=70, comment=NEVER)
    world.slurm.step_list = [JobStep("3", "0", 4, world.slurm.now)]
    world.cluster.book(120, 300)
    world.run(245)
    assert world.slurm.timed_out == ["3"] and world.slurm.jobs["2"].limit_min > 75
    assert world.slurm.jobs["1"].limit_min == 3 + 3  # Time for any warning that it asked for.
    world.run(180)
    assert world.slurm.timed_out == ["3", "1"]
    assert (world.slurm.jobs["2"].limit_min, world.slurm.jobs["2"].admin_comment) == (70, "")


@pytest.mark.parametrize("slowed", [False, True])
@pytest.mark.parametrize(("limit_min", "warning_s"), [(2, 60), (3, 170), (8, 300), (70, 3600)])
def test_an_early_loan_takes_nothing_from_a_jobs_warning(world, limit_min, warning_s, slowed):
    """Slurm warns a job once, when its end is near, and tells nobody how near."""
    world.slurm.add(1, "g1", limit_min=limit_min, comment="" if slowed else NEVER)
    world.cluster.book(75 if limit_min < 70 else 900, 300)
    warned_s = 0
    while world.run() or world.running():
        [job] = world.slurm.placed()
        frozen = slowed and any(a <= world.slurm.now < b for a, b in world.cluster.windows)
        warned_s += (warned_s > 0 or job.ends_at - world.slurm.now <= warning_s) and not frozen
    assert warned_s >= warning_s
    assert world.slurm.now - job.started_at <= 2 * 60 * limit_min + 300 + 120


def test_nothing_is_taken_off_a_limit_that_somebody_set_during_the_loan(world):
    world.slurm.add(1, "g1", limit_min=3)
    world.cluster.begin_event(50)
    world.run(5)
    world.slurm.change("1", limit_min=100)
    world.run(60)
    assert world.slurm.jobs["1"].limit_min == 101


def test_a_loan_noted_in_the_first_format_is_settled(world):
    note = f"wattlease-lent=40min@{world.slurm.now - 600:.0f}"
    world.slurm.add(1, "g1", limit_min=45, admin_comment=note, started_at=world.slurm.now - 700)
    world.run()
    assert (world.slurm.jobs["1"].limit_min, world.slurm.jobs["1"].admin_comment) == (15, "")


@pytest.mark.parametrize("cause", ["preempted", "budget", "split step", "purge", "refusal"])
def test_a_job_that_can_be_lent_no_time_is_neither_frozen_nor_capped(world, cause):
    slurm = world.slurm
    slurm.book("class", "g1", 0, 60, *["PURGE_COMP"] * (cause == "purge"))
    slurm.add(1, "g1", het_id="1", qos="trial", reservation="class", preempted=cause == "preempted")
    slurm.add(2, "g2", het_id="1")
    slurm.add(3, "g3")
    slurm.settings = Policy(budgeted_qos=frozenset(["trial"] * (cause == "budget")))
    slurm.step_list = [JobStep("1", "0+1", 5, slurm.now)] * (cause == "split step")
    slurm.unchangeable = {"1"} if cause == "refusal" else set()
    world.cluster.begin_event(600)
    world.run(6)
    specs = {it.spec.external: (it.spec.pause, it.spec.full_speed) for it in world.cluster.live}
    spared = ("never", True)
    assert specs == {"slurm:1": spared, "slurm:2": spared, "slurm:3": ("freeze", False)}


def test_a_change_that_times_out_is_no_refusal_and_thaws_nothing(world):
    world.slurm.add(1, "g1", limit_min=2)
    world.slurm.unchangeable, world.slurm.failure = {"1"}, SlurmSilentError("timed out")
    world.cluster.begin_event(600)
    world.run(10)
    assert world.registered() == [("slurm:1", "g1", "freeze")]


def test_a_booking_is_lent_at_once_and_kills_no_job_if_the_adapter_never_returns(world):
    world.slurm.add(1, "g1", limit_min=125)
    world.slurm.add(2, "g2", limit_min=100)
    world.slurm.step_list = [JobStep("1", "0", 124, EPOCH), JobStep("1", "1", 60, EPOCH)]
    world.cluster.book(7200, 1800)
    world.run(3)
    assert [job.limit_min for job in world.slurm.placed()] == [125 + 40, 100]
    assert [step.limit_min > 124 + 30 for step in world.slurm.steps()] == [True, False]


def test_bookings_are_lent_their_lengths_and_not_the_days_between(world):
    world.slurm.add(1, "g1", limit_min=4000)
    for day in (1, 2, 3):
        world.cluster.book(day * DAY_S, 1800)
    world.run(2)
    assert 2 * 30 < world.slurm.jobs["1"].limit_min - 4000 <= 2 * (30 + LOAN_SLACK_S / 60)
    assert world.cluster.occupied[-1]["g1"] == pytest.approx(60 * 4000, rel=0.01)
    del world.cluster.windows[0]
    world.run()
    assert world.slurm.jobs["1"].limit_min == 4000 + 40
    world.cluster.windows.clear()
    world.run()
    assert (world.slurm.jobs["1"].limit_min, world.slurm.jobs["1"].admin_comment) == (4000, "")


def test_the_next_booking_stays_lent_through_an_event_and_its_settling(world):
    world.slurm.add(1, "g1", limit_min=600)
    world.slurm.step_list = [JobStep("1", "0", 500, EPOCH)]
    world.cluster.begin_event(110)
    world.cluster.book(5 * 3600, 3600)
    world.run(2)
    for _ in range(120):
        world.run()
        assert world.slurm.jobs["1"].limit_min >= 600 + 2 + 60
    assert world.slurm.jobs["1"].limit_min == 600 + 2 + 70
    world.cluster.windows.clear()
    world.run(3)
    assert (world.slurm.jobs["1"].limit_min, world.slurm.steps()[0].limit_min) == (602, 502)


def test_limits_keep_ahead_while_the_list_of_slowed_jobs_cannot_be_read(world):
    def jobs(**_):
        raise ApiError("unavailable", "the leader is busy")

    world.slurm.add(1, "g1", limit_min=2)
    world.run()
    world.cluster.jobs = jobs
    world.cluster.begin_event(600)
    world.run(300)
    assert world.running() == ["1"]


def test_a_job_that_ends_within_a_long_deadline_is_lent_nothing(world):
    world.slurm.add(1, "g1", limit_min=8)
    world.slurm.add(2, "g2", limit_min=20)
    world.cluster.deadline_s = 600
    world.cluster.book(700, 60)
    world.run(200)
    assert [job.limit_min for job in world.slurm.placed()] == [8, 20 + 12]


def test_a_report_has_the_minutes_that_a_job_would_keep_for_its_warning(world):
    world.slurm.add(1, "g1", limit_min=5, comment=NEVER)
    world.cluster.book(265, 10)
    world.run(274)
    reported_end = world.slurm.now + world.cluster.occupied[-1]["g1"]
    world.run(5)
    [job] = world.slurm.placed()
    assert EPOCH + 300 < job.ends_at <= reported_end
