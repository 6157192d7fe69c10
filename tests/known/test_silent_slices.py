import pytest

from tests.control.power.test_minute_ramp import (
    LIMIT_MW,
    gentle_site,
    kill,
    largest_change_mw,
    revive,
    silence_hall,
)
from tests.known.marks import known, require
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.full
@pytest.mark.virtual
@known("a new leader counts silent servers that are sliced as running, and sheds others for them")
def test_a_sliced_hall_that_is_lost_with_the_leader_keeps_the_minutes_limit():
    live = gentle_site(halls=2, jobs=(JobGroup("work", 20, pause="default"),))
    answer = live.event("e", 200, hold_s=30, drop_mw=0.04)
    require(answer.result == "accepted", answer.reason)
    live.wait(190)
    silence_hall(live, "0")
    kill([live.cluster.leader(), *live.cluster.relays])
    revive(live.cluster.relays)
    live.wait(46)
    assert largest_change_mw(live) <= LIMIT_MW
