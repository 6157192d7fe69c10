import pytest

from tests.control.live import LiveSite
from tests.control.power.test_minute_ramp import LIMIT_MW, largest_change_mw
from tests.known.marks import known, require


@pytest.mark.full
@pytest.mark.virtual
@known("each event is judged by itself, and their falls add up at the site's meter")
def test_two_halls_events_that_each_have_just_enough_time_keep_the_minutes_limit():
    live = LiveSite(layout={"ramp_mw_per_min": LIMIT_MW, "halls": 2})
    answers = [live.event(f"e{hall}", 60, hold_s=10, hall=hall, drop_mw=0.013) for hall in "01"]
    require(answers[0].result == "accepted", answers[0].reason)
    live.wait(70)
    assert largest_change_mw(live) <= LIMIT_MW
