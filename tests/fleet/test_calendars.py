"""A site's seconds prove something only if the fleet has checked the calendar that timed them."""

import pytest

from tests.fleet.live import LiveFleet
from wattlease.control.power import commitments
from wattlease.model import api


@pytest.fixture
def fleet():
    """With a booking, and its first site cut off."""
    fleet = LiveFleet()
    fleet.answer = fleet.accepted(drop_mw=0.04, notice_s=25)
    fleet.cut(0)
    return fleet


def step(fleet, ahead_s):
    fleet.set_calendars(0, ahead_s)


def reboot(fleet, ahead_s):
    """No controller lives through the change, so none sees a step."""
    for controller in fleet.sites[0].controllers:
        controller.kill()
        fleet.world.after(1, controller.revive)
    fleet.set_calendars(0, ahead_s)


def fail_over(fleet, ahead_s):
    leader = fleet.sites[0].leader()
    leader.kill()
    fleet.world.after(2, leader.revive)
    fleet.set_calendars(0, ahead_s)


def step_and_fail_over(fleet, ahead_s):
    """The next leader has been restarted since the step, so only the log can tell it."""
    step(fleet, ahead_s)
    leader = fleet.sites[0].leader()
    followers = (each for each in fleet.sites[0].controllers if each is not leader)
    for after_s, follower in zip((1.0, 2.5), followers, strict=True):
        fleet.world.after(after_s, follower.kill)
        fleet.world.after(after_s + 0.2, follower.revive)
    fleet.world.after(4, leader.kill)


def share_of_target_after(fleet, change, ahead_s):
    fleet.wait(17)
    change(fleet, ahead_s)
    fleet.wait(100)
    answer = fleet.answer
    return fleet.power_mw(answer.due, answer.end).mean() / answer.target_mw


def miss_by_being_behind(fleet, change):
    """A leader that sees the step would keep its hold on time, so here none does."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(commitments.Commitments, "_by_either_calendar", lambda _, limit: limit)
        assert share_of_target_after(fleet, change, -30) > 1.03


@pytest.mark.parametrize("ahead_s", [-30, 30])
@pytest.mark.parametrize("change", [step, fail_over, step_and_fail_over])
def test_a_hold_is_kept_on_time_though_its_sites_calendar_steps(fleet, change, ahead_s):
    assert share_of_target_after(fleet, change, ahead_s) <= 1


def verdict_once_healed(fleet):
    fleet.wait(3)
    fleet.heal()
    fleet.wait(15)
    return fleet.ask(api.GetEvent("e")).verdict


def test_seconds_that_bear_the_wrong_times_do_not_show_a_missed_event_as_kept(fleet):
    miss_by_being_behind(fleet, step)
    assert verdict_once_healed(fleet) == "unknown"


@pytest.mark.parametrize("change", [step, reboot, fail_over])
def test_nor_do_they_if_the_calendar_is_right_again_before_the_fleet_sees_it(fleet, change):
    miss_by_being_behind(fleet, change)
    change(fleet, 0)
    assert verdict_once_healed(fleet) == "unknown"


def test_nor_do_those_of_a_trace_in_which_only_the_site_saw_its_calendar_step():
    fleet = LiveFleet()
    fleet.accepted(drop_mw=0.04)
    fleet.cut(0)
    for ahead_s in (0, -3, 0):
        fleet.set_calendars(0, ahead_s)
        fleet.wait(10)
    assert verdict_once_healed(fleet) == "unknown"


def test_failovers_and_a_later_reboot_leave_the_seconds_of_a_checked_calendar_standing():
    fleet = LiveFleet((1,))
    fleet.accepted(drop_mw=0.01, notice_s=25)
    fleet.cut(0)
    for _ in range(3):
        fail_over(fleet, 0)
        fleet.wait(8)
    fleet.wait(45)
    reboot(fleet, 0)
    assert verdict_once_healed(fleet) == "kept"


def test_a_move_of_the_fleets_own_calendar_shows_at_once_in_how_far_a_sites_is_ahead():
    fleet = LiveFleet((1,))
    contact = fleet.fleet.leader().core.leader.sites.contacts["site-0"]
    fleet.cut(0)
    for controller in fleet.fleet.controllers:
        controller.calendar_ahead_s = 0.3
    fleet.wait(2.5)
    least_s, most_s = contact.ahead_s
    assert least_s <= -0.3 <= most_s
