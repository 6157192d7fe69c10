"""A site meter that loses a phase, where cooling is so large that it still covers the servers."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from wattlease.control.metering import site_meter

COOLING_W = 35e3


class CooledSite(LiveSite):
    def __init__(self, servers=24, jobs=(), cooling_w=COOLING_W, **tables):
        super().__init__(servers, sections={"devices": {"site_meter": {}}}, jobs=jobs, **tables)
        self.shown = lambda servers_w: servers_w + cooling_w
        self.world.after(2, self._poll)
        self.wait(15)

    def _poll(self):
        if (shown_w := self.shown(self.power_mw() * 1e6)) is not None:
            for each in self.cluster.controllers:
                each.call(each.life, each.site_meter, shown_w)
        self.world.after(1, self._poll)

    def lose_a_phase(self):
        assert self.fault() is None
        self.shown = lambda servers_w: (servers_w + COOLING_W) * 2 / 3
        self.wait(5)

    def fault(self):
        return self.status().site_meter_fault


def test_it_is_not_believed_until_it_is_mended(monkeypatch):
    monkeypatch.setattr(site_meter, "LONG_PROBATION_S", 12.0)
    live = CooledSite()
    sound = live.shown
    live.lose_a_phase()
    assert "check its phases" in live.fault()
    live.cluster.leader().kill()
    live.wait(20)
    assert "check its phases" in live.fault()
    assert live.status().power_mw == pytest.approx(live.power_mw() + COOLING_W / 1e6, rel=0.03)
    live.shown = sound
    live.wait(15)
    assert live.fault() is None


def test_cooling_that_loses_a_third_is_believed():
    live = CooledSite()
    live.shown = lambda servers_w: servers_w + COOLING_W * 2 / 3
    live.wait(15)
    assert live.fault() is None


def test_other_settings_may_make_it_read_far_less():
    live = CooledSite()
    cluster, sections = live.cluster, {"devices": {"site_meter": {"other_load_w": COOLING_W}}}
    cluster.site = replace(cluster.site, sections=sections)
    for follower in [each for each in cluster.controllers if each is not cluster.leader()]:
        follower.kill()
        follower.revive()
        live.wait(3)
    cluster.leader().kill()
    live.shown = lambda servers_w: servers_w
    live.wait(15)
    assert live.fault() is None


def read_high_once_after_an_outage(live):
    sound, live.shown = live.shown, lambda _: None
    live.wait(15)
    assert "no usable reading" in live.fault()
    readings_w = iter([live.power_mw() * 1e6 + 55e3])
    live.shown = lambda servers_w: next(readings_w, sound(servers_w))


@pytest.mark.parametrize("failover_s", [None, 1.5, 4])
def test_one_high_reading_after_an_outage_does_not_condemn_it(failover_s):
    live = CooledSite(cooling_w=5e3)
    read_high_once_after_an_outage(live)
    if failover_s:
        live.wait(failover_s)
        live.cluster.leader().kill()
    live.wait(40)
    assert live.fault() is None
    assert live.status().power_mw == pytest.approx(live.power_mw() + 0.005, rel=0.03)
