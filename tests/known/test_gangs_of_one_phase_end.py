import pytest

from tests.control.power.test_spare_gangs import (
    RAMP_W,
    jobs_of_one_phase,
    steepest_rise_of_a_kept_booking_w,
)
from tests.known.marks import known, setting_up

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("no job is left whose slices lie in the gap, and the target needs the slices of the rest")
def test_the_ramp_limit_holds_when_all_the_gangs_of_one_phase_end_before_a_deep_booking():
    with setting_up():
        rise_w = steepest_rise_of_a_kept_booking_w(jobs_of_one_phase)
    assert rise_w <= RAMP_W
