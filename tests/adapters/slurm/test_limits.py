"""No job may die because it was slowed."""

import pytest

from tests.adapters.slurm.fakes import DAY_S, EPOCH, OVERTIME_S, World, policy
from tests.api.fakes import STANDING
from wattlease.adapters.common.lost_time import AHEAD_S
from wattlease.adapters.slurm.ports import JobStep, SlurmSilentError
from wattlease.adapters.slurm.steps import own_min
from wattlease.api.errors import ApiError

NEVER = "wattlease:pause=never"


def through_an_event(world, for_s: int = 600) -> None:
    """The active adapter sees it begin, dies, and is back for the end."""
    world.add_standby()
    world.run()
    world.cluster.begin_event(for_s)
    world.run(3)
    world.run(for_s - 10, adapter=False)
    world.restart()
    world.run(10)


def limits(world) -> list[int | None]:
    return [job.limit_min for job in world.slurm.placed()]


def test_a_steps_own_limit_is_moved_by_the_time_lost(world):
    world.slurm.add(1, "g1")
    world.slurm.step_list = [JobStep("1", "0", 1, EPOCH), JobStep("1", "4", 7, EPOCH)]
    through_an_event(world, 590)
    assert list(map(own_min, world.slurm.steps())) == [11, 17] and limits(world) == [None]
    while world.running():
        world.run()
    assert world.slurm.now - EPOCH == pytest.approx(11 * 60 + 3, abs=2)


def test_a_step_that_begins_in_time_that_was_lent_ahead_gets_that_time_too(world):
    world.slurm.add(1, "g1", limit_min=60)
    world.cluster.begin_event(290)
    world.run(50)
    world.slurm.step_list = [JobStep("1", "0", 1, world.slurm.now)]
    world.run(240 + 60)
    assert world.running() == ["1"]


def test_a_step_is_left_alone_until_its_limit_is_near(world):
    world.slurm.add(1, "g1")
    world.slurm.step_list = [JobStep("1", "0", 10, EPOCH)]
    world.run(600 - OVERTIME_S)
    assert world.slurm.steps()[0].limit_min == 10
    world.run(2)
    world.run(3600, adapter=False)
    assert world.running() == ["1"]


def test_a_booking_can_still_slow_a_job_that_begins_a_heterogeneous_step_with_a_limit(world):
    world.slurm.add(1, "g1", "g2")
    world.cluster.book(600, 1800)
    world.run()
    counted = world.registered()
    world.slurm.step_list = [JobStep("1", name, 30, EPOCH) for name in ("0+0", "0+1", "1")]
    world.run(3)
    assert world.registered() == counted == [("slurm:1", "g1", "g2", "slice")]
    while world.running():
        world.run()
    assert world.slurm.now - EPOCH == pytest.approx(60 * 60, abs=2)


def test_every_component_is_lent_time_when_one_is_slowed(world):
    world.slurm.add(1, "g1", het_id="1", limit_min=60)
    world.slurm.add(2, "g2", het_id="1", limit_min=2, comment=NEVER)
    world.slurm.add(3, "login1", het_id="1", limit_min=2)
    world.cluster.capped = {"g1"}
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


def test_a_booked_event_kills_no_job_although_the_active_adapter_is_dead_throughout(world):
    world.slurm.add(1, "g1", limit_min=3)
    world.slurm.step_list = [JobStep("1", "0", 3, world.slurm.now)]
    world.cluster.book(120, 1790)
    world.add_standby()
    world.run(3)
    world.run(1910, adapter=False)
    world.restart()
    world.run(2)
    assert (*limits(world), own_min(world.slurm.steps()[0])) == (33, 33)


def test_nothing_is_lent_to_a_job_that_is_not_slowed(world):
    world.slurm.add(1, "g1", limit_min=3, comment=NEVER)
    world.slurm.add(2, "g2", limit_min=70, comment=NEVER)
    world.slurm.add(3, "g3", limit_min=70, comment=NEVER)
    world.slurm.step_list = [JobStep("3", "0", 4, world.slurm.now)]
    world.cluster.book(120, 300)
    world.run(305)
    assert world.slurm.timed_out == ["3"] and limits(world) == [3, 70]
    world.run(180)
    assert world.slurm.timed_out == ["3", "1"] and limits(world) == [70]


@pytest.mark.parametrize("slowed", [False, True])
@pytest.mark.parametrize(
    ("limit_min", "warning_s"), [(2, 60), (3, 170), (8, 300), (70, 3600), (90, 5000)]
)
def test_a_loan_takes_nothing_from_a_jobs_warning(world, limit_min, warning_s, slowed):
    """Slurm warns a job once, when its end is near, and tells nobody how near."""
    world.slurm.add(1, "g1", limit_min=limit_min, comment="" if slowed else NEVER)
    world.cluster.book(75 if limit_min < 70 else 900, 300)
    warned_s = 0
    while world.run() or (job := world.slurm.placed()[0]).ends_at >= world.slurm.now - 1:
        paused = slowed and any(a <= world.slurm.now < b for a, b in world.cluster.windows)
        warned_s += (warned_s > 0 or job.ends_at - world.slurm.now <= warning_s) and not paused
    assert warned_s >= warning_s and job.limit_min == limit_min + 5 * slowed


def test_nothing_is_taken_off_a_limit_that_somebody_set_during_the_loan(world):
    world.slurm.add(1, "g1", limit_min=3)
    world.cluster.begin_event(350)
    world.run(5)
    world.slurm.change("1", limit_min=100)
    world.run(360)
    assert limits(world) == [101]


def test_a_loan_that_an_earlier_release_noted_is_kept(world):
    note = f"ours wattlease-lent=40min@{world.slurm.now - 600:.0f},early,to=45"
    world.slurm.add(1, "g1", limit_min=45, admin_comment=note)
    world.run()
    job = world.slurm.jobs["1"]
    assert job.limit_min == 45 and job.admin_comment.count("wattlease-lent") == 1


@pytest.mark.parametrize(
    "cause", ["preempted", "budget", "purge", "refusal", "partition", "overrun", "unreadable"]
)
def test_a_job_that_can_be_lent_no_time_is_neither_paused_nor_capped(world, cause):
    slurm = world.slurm
    slurm.book("class", "g1", 0, 60, *["PURGE_COMP"] * (cause == "purge"))
    slurm.add(1, "g1", het_id="1", qos="trial", reservation="class", preempted=cause == "preempted")
    slurm.add(2, "g2", het_id="1")
    slurm.add(3, "g3")
    slurm.change("1", partitions=("strict",), unreadable="what?" * (cause == "unreadable"))
    slurm.settings = policy(
        budgeted_qos=frozenset(["trial"] * (cause == "budget")),
        partition_overtime_s={"strict": 240} if cause == "partition" else {},
        reservation_overrun_s=0 if cause == "overrun" else OVERTIME_S,
    )
    slurm.unchangeable = {"1"} if cause == "refusal" else set()
    world.cluster.begin_event(600)
    world.run(6)
    specs = {it.servers[0]: (it.spec.pause, it.spec.full_speed) for it in world.cluster.live}
    spared = ("never", True)
    assert specs == {"g1": spared, "g2": spared, "g3": ("slice", False)}


def test_a_change_that_times_out_is_no_refusal_and_thaws_nothing(world):
    world.slurm.add(1, "g1", limit_min=2)
    world.run()
    world.slurm.unchangeable, world.slurm.failure = {"1"}, SlurmSilentError("timed out")
    world.cluster.begin_event(600)
    world.run(10)
    assert world.registered() == [("slurm:1", "g1", "slice")]


def test_without_overtime_only_a_job_with_no_limit_is_counted_on(world):
    world.slurm.settings = policy(overtime_s=0)
    world.slurm.add(1, "g1", limit_min=60)
    world.slurm.add(2, "g2")
    world.run()
    assert [view.spec.full_speed for view in world.cluster.live] == [True, False]
    assert "cannot_lend" in world.logged


@pytest.mark.parametrize("refused", ["unchangeable", "unraisable"])
def test_a_job_whose_limit_slurm_will_not_move_is_spared_before_an_event_counts_on_it(
    world, refused
):
    world.slurm.add(1, "g1", limit_min=60)
    setattr(world.slurm, refused, {"1"})
    world.run(5)
    world.cluster.begin_event(60)
    world.run(10)
    assert [view.spec.full_speed for view in world.cluster.views.values()] == [True]


def test_bookings_are_lent_their_lengths_as_they_come_and_not_the_days_between(world):
    world.slurm.add(1, "g1", limit_min=4000)
    world.slurm.step_list = [JobStep("1", "0", 3900, EPOCH)]
    for day in (1, 2):
        world.cluster.book(day * DAY_S, 1800)
    world.run(2)
    assert limits(world) == [4000]
    assert world.cluster.occupied[-1]["g1"] == pytest.approx(60 * 4000, rel=0.01)
    while world.slurm.now < EPOCH + 2 * DAY_S + 1900:
        world.run()
        world.slurm.now += 29
    assert (*limits(world), own_min(world.slurm.steps()[0])) == (4060, 3960)


def test_an_event_that_is_cancelled_leaves_a_job_only_what_was_lent_ahead(world):
    world.slurm.add(1, "g1", limit_min=60)
    world.cluster.begin_event(DAY_S)
    world.run(10)
    world.cluster.cancel(0)
    world.run(600)
    assert limits(world) == [60 + AHEAD_S / 60]


def test_limits_keep_ahead_while_the_list_of_slowed_jobs_cannot_be_read(world):
    def jobs(**_):
        raise ApiError("unavailable", "the leader is busy")

    world.slurm.add(1, "g1", limit_min=2)
    world.run()
    world.cluster.jobs = jobs
    world.cluster.begin_event(600)
    world.run(300)
    assert world.running() == ["1"]


def test_nothing_is_lent_for_a_long_deadline(world):
    world.slurm.add(1, "g1", limit_min=8)
    world.slurm.add(2, "g2", limit_min=20)
    world.cluster.deadline_s = 600
    world.cluster.book(700, 60)
    world.run(770)
    assert limits(world) == [8 + 2, 20 + 2]


@pytest.mark.parametrize("limit_min", [600, None])
@pytest.mark.parametrize("granted", [False, True])
def test_a_limit_that_is_raised_into_a_booking_is_asked_for_and_put_back_if_refused(
    granted, limit_min
):
    world = World(default={"pause": "never"})
    world.cluster.book(7200, 60)
    world.slurm.add(1, limit_min=10)
    world.run(5)
    assert world.running() and not world.cluster.asked
    world.slurm.change("1", limit_min=limit_min)
    world.restart()
    world.cluster.grants = int(granted)
    world.run(5)
    assert len(world.cluster.asked) == 1 and limits(world) == [limit_min if granted else 10]
    reported = [report["g1"] for report in world.cluster.occupied if report]
    assert all((left_s or DAY_S) < 7200 for left_s in reported) != granted


def test_a_limit_that_is_raised_short_of_any_booking_stands(world):
    world.cluster.book(7200, 60)
    world.slurm.add(1, "g1", limit_min=10)
    world.run(2)
    world.slurm.change("1", limit_min=100)
    world.run(2)
    assert limits(world) == [100] and not world.cluster.asked
    assert world.cluster.occupied[-1]["g1"] > 6000


def test_a_raise_waits_for_a_leader_and_loans_go_on_meanwhile(world):
    world.cluster.book(7200, 60)
    world.slurm.add(1, "g1", limit_min=10)
    world.run(2)
    world.slurm.change("1", limit_min=600)
    world.cluster.down = True
    world.run(110)
    world.cluster.down = False
    world.run(2)
    assert limits(world) == [12]


@pytest.mark.parametrize(
    ("standing", "least_min", "most_min"), [([], 60, 60), ([STANDING], 62, 65)]
)
def test_a_job_that_a_moving_limit_slows_briefly_again_and_again_is_lent_that_time(
    world, standing, least_min, most_min
):
    world.slurm.add(1, "g1", limit_min=60)
    world.cluster.standing_limits = standing
    world.run(3)
    for capped in ({"g1"}, set()) * 12:
        world.cluster.capped = capped
        world.run(10)
    assert least_min <= limits(world)[0] <= most_min


def test_no_job_is_slowed_while_kill_wait_would_cut_its_save_short(world):
    world.slurm.settings = policy(kill_wait_s=30)
    world.slurm.add(1, "g1")
    world.run()
    assert [view.spec.full_speed for view in world.cluster.live] == [True]


def test_nor_is_a_job_in_a_reservation_that_only_a_live_adapter_could_take_it_out_of(world):
    world.slurm.settings = policy(has_our_epilog=False)
    world.slurm.book("class", "g1", 0, 120)
    world.slurm.add(1, "g1", reservation="class")
    world.slurm.add(2, "g2")
    world.run(2)
    spared = {view.spec.external: view.spec.full_speed for view in world.cluster.live}
    assert spared == {"slurm:1": True, "slurm:2": False}
