import pytest

from tests.control.power.test_ceilings import eight_of_one_phase_crash
from tests.control.power.test_gaps import RAMP_W
from tests.control.power.test_ramp import steepest_w
from tests.known.marks import known, setting_up
from wattlease_lab.checks.ramp import FIRST_BEATS_S

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("a rise passes the limit after the first beats of the gap")
def test_the_gap_of_eight_crashed_servers_is_filled_after_its_first_beats():
    with setting_up():
        live = eight_of_one_phase_crash()
        since_s = live.world.t_s + FIRST_BEATS_S
        for _ in range(500):
            live.wait(0.05)
    assert steepest_w(live, since_s) <= RAMP_W
