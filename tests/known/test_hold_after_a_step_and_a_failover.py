import pytest

from tests.fleet.live import LiveFleet
from tests.fleet.test_calendars import share_of_target_after, step
from tests.known.marks import known, setting_up

pytestmark = [pytest.mark.full, pytest.mark.virtual]


def step_and_fail_over(fleet, ahead_s):
    step(fleet, ahead_s)
    fleet.world.after(4, fleet.sites[0].leader().kill)


@known("only the leader that saw the step knows of it")
def test_a_hold_is_kept_on_time_though_its_site_is_cut_off_steps_its_calendar_and_fails_over():
    with setting_up():
        fleet = LiveFleet()
        fleet.answer = fleet.accepted(drop_mw=0.04, notice_s=25)
        fleet.cut(0)
    assert share_of_target_after(fleet, step_and_fail_over, -30) <= 1
