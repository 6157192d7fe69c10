"""A gap is filled in time though its shifts have to wait for the log."""

import pytest

from tests.control.power.test_ceilings import eight_of_one_phase_crash
from tests.control.power.test_gaps import RAMP_W
from tests.control.power.test_ramp import steepest_w
from wattlease_lab.checks.ramp import FIRST_BEATS_S

pytestmark = pytest.mark.full


def test_the_gap_of_eight_crashed_servers_is_filled_after_its_first_beats():
    live = eight_of_one_phase_crash()
    since_s = live.world.t_s + FIRST_BEATS_S
    for _ in range(500):
        live.wait(0.05)
    assert steepest_w(live, since_s) <= RAMP_W
