"""A site meter shows losses and fans that follow the load. Rises must leave room for them."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.control.servers.overheads import Measured, Overheads

SHARE = 0.3


def metered_site(share=SHARE, fixed_w=0, **layout):
    sections = {"devices": {"site_meter": {}}}
    live = LiveSite(24, sections, layout={"ramp_mw_per_s": 0.016, **layout})
    noise = live.world.rng("meter")

    def poll():
        power_w = live.cluster.samples[-1].site_w * (1 + share) + fixed_w + noise.gauss(0, 20)
        for each in live.cluster.controllers:
            each.call(each.life, each.site_meter, power_w)
        live.world.after(1, poll)

    live.world.after(1, poll)
    live.wait(30)
    return live


def step_up(live, hold_s=40):
    """A deep window, and a shallower one that begins as it ends."""
    assert live.event("deep", 25, hold_s=35, limit_mw=0.09).result == "accepted"
    shallow = live.event("shallow", 10, hold_s=hold_s, notice_s=50, limit_mw=0.17)
    assert shallow.result == "accepted"
    return shallow


@pytest.mark.parametrize("failover", [False, True])
def test_a_shallower_window_is_kept_at_the_meter(failover):
    shallow = step_up(live := metered_site())
    live.wait(50)
    if failover:
        live.cluster.leader().kill()
    live.wait(52)
    meter_mw = live.window_mw(shallow.due, shallow.end) * (1 + SHARE)
    assert meter_mw.max() <= 1.03 * 0.17 and meter_mw.mean() <= 0.17
    assert meter_mw[-1] > 0.95 * 0.17


def test_a_steady_overhead_holds_a_rise_back_only_for_some_steps():
    step_up(live := metered_site(share=0, fixed_w=40_000), hold_s=130)
    live.wait(160)
    assert live.power_mw() + 0.04 > 0.95 * 0.17


def test_the_return_from_an_event_keeps_the_minutes_limit_at_the_meter():
    live = metered_site(ramp_mw_per_min=0.07)
    event = live.event("e", 10, hold_s=20, limit_mw=0.1)
    assert event.result == "accepted", event.reason
    live.wait(115)
    end_s = live.seconds(event.end)
    t_s, power_w = np.transpose([(x.t_s, x.site_w * (1 + SHARE)) for x in live.cluster.samples])
    means_w = np.array([power_w[(t - 10 < t_s) & (t_s <= t)].mean() for t in end_s + np.arange(80)])
    assert 0.7 * 70_000 < (means_w[60:] - means_w[:-60]).max() <= 70_000


def test_other_load_that_comes_on_as_the_servers_fall_hides_no_growth():
    overheads = Overheads()
    for second in range(80):
        overheads.note(Measured(100.0 if second < 20 else 60.0, 25.0), second)
    assert overheads.curve.at_total_w(135) >= 35
