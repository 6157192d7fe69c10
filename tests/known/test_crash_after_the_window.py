import pytest

from tests.control.power.test_gaps import RAMP_W
from tests.control.power.test_spare_gangs import site_of_gangs
from tests.control.ramp.test_after_the_window import (
    of_one_phase,
    steepest_after_w,
    take_whole_offer,
    wait_until,
)
from tests.known.marks import known, setting_up

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("the site allows any gap, and its target needs the slices until the window's last moment")
@pytest.mark.parametrize("after_s", [-1, 0.5])
def test_the_ramp_limit_holds_after_a_window_on_a_site_that_allows_gaps(after_s):
    with setting_up():
        live = site_of_gangs(pairs=0, lone=100, ramp_w=RAMP_W, gap_mw=None)
        _, end_s = take_whole_offer(live)
        wait_until(live, end_s + after_s)
        for name in of_one_phase(live):
            live.cluster.plant.crash(live.cluster.site.index_of[name], live.world.now)
        live.wait(10)
    assert steepest_after_w(live, end_s) <= RAMP_W
