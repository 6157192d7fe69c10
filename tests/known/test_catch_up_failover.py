import pytest

from tests.control.power.test_minute_ramp import (
    LIMIT_MW,
    gentle_site,
    largest_change_mw,
    silence_all,
)
from tests.known.marks import known, require


@pytest.mark.full
@pytest.mark.virtual
@known("a catch-up is not logged, so a new leader sheds all that is left of it at once")
def test_a_new_leader_goes_on_with_a_catch_up():
    live = gentle_site()
    answer = live.event("e", 230, hold_s=200, drop_mw=0.05)
    require(answer.result == "accepted", answer.reason)
    live.wait(100)
    silence_all(live, 135)
    live.wait(10)
    live.cluster.leader().kill()
    live.wait(25)
    assert largest_change_mw(live) <= LIMIT_MW
