import pytest

from tests.control.power.test_book_of_falls import send_limit
from tests.control.power.test_minute_ramp import LIMIT_MW, gentle_site, largest_change_mw
from tests.known.marks import known, require, setting_up

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("no room is kept for the limits that a standing limit may send, and none can be refused")
def test_a_gentle_limit_that_comes_in_another_halls_glide_keeps_the_minutes_limit():
    with setting_up():
        live = gentle_site(halls=2)
        answer = live.event("e", 62, hold_s=10, hall="1", drop_mw=0.013)
        require(answer.result == "accepted", answer.reason)
        send_limit(live, 60, 0.013)
    live.wait(75)
    assert largest_change_mw(live) <= LIMIT_MW
