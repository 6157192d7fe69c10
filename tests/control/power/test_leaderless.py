"""With no leader, a site with `ramp_mw_per_min` meets its bookings within that limit."""

import pytest

from tests.control.power.test_minute_ramp import (
    LIMIT_MW,
    gentle_site,
    kill,
    largest_change_mw,
)

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@pytest.mark.parametrize(
    ("drops_mw", "time_s"), [((0.03,), 150), ((0.024, 0.024), 250), ((0.006, 0.006), 62)]
)
def test_with_no_leader_ending_leases_and_the_relays_pauses_share_the_pace(drops_mw, time_s):
    live = gentle_site(halls=2)
    answers = [
        live.event(f"e{hall}", time_s, hold_s=10, hall=str(hall), drop_mw=drop_mw)
        for hall, drop_mw in enumerate(drops_mw)
    ]
    live.wait(4)
    kill(live.cluster.controllers)
    live.wait(time_s + 20)
    for answer in answers:
        assert live.window_mw(answer.due, answer.end, answer.request.hall).max() <= answer.target_mw
    assert largest_change_mw(live) <= LIMIT_MW


@pytest.mark.parametrize(("drop_mw", "time_s"), [(0.015, 25), (0.045, 230)])
def test_relays_that_restart_with_no_leader_still_go_by_the_leases_turns(drop_mw, time_s):
    live = gentle_site()
    answer = live.event("e", time_s, hold_s=10, drop_mw=drop_mw)
    live.wait(3)
    kill(live.cluster.controllers)
    for relay in live.cluster.relays:
        live.wait(2)
        relay.kill()
        relay.revive()
    live.wait(time_s + 10)
    assert live.window_mw(answer.due, answer.end).max() <= answer.target_mw
    assert largest_change_mw(live) <= LIMIT_MW + drop_mw * (time_s < 60)
