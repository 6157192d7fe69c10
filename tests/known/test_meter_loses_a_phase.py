import pytest

from tests.control.live import LiveSite

COOLING_W = 35e3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for a fall in other load")
def test_a_site_meter_that_loses_a_phase_while_the_servers_draw_little_is_not_believed():
    live = LiveSite(24, sections={"devices": {"site_meter": {}}}, jobs=())
    share = 1.0

    def read(each):
        each.core.site_meter(share * (live.power_mw() * 1e6 + COOLING_W), each.clock.read())

    def poll():
        for each in live.cluster.controllers:
            each.call(each.life, read, each)
        live.world.after(1, poll)

    live.world.after(2, poll)
    live.wait(30)
    if live.status().site_meter_fault:
        raise RuntimeError(live.status().site_meter_fault)
    share = 2 / 3
    live.wait(20)
    status = live.status()
    assert status.site_meter_fault or status.power_mw > 0.97 * (live.power_mw() + COOLING_W / 1e6)
