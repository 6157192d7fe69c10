import pytest

from tests.control.live import LiveSite
from tests.control.power.test_minute_ramp import LIMIT_MW, largest_change_mw
from tests.known.marks import known, require
from wattlease_lab.scenario.schema import PhysicsSettings

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("jobs are paused for caps that seem to have failed, and then those caps land too")
def test_an_event_on_slow_caps_passes_the_minutes_limit_by_no_more_than_its_drop():
    physics = PhysicsSettings(cap_stuck_share=0, true_cap_settle_s=4.0)
    live = LiveSite(40, layout={"ramp_mw_per_min": LIMIT_MW}, physics=physics)
    answer = live.event("e", 3, hold_s=20, drop_mw=0.055)
    require(answer.result == "accepted", answer.reason)
    live.wait(20)
    assert largest_change_mw(live) <= LIMIT_MW
