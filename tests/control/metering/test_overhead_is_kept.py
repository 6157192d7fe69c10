"""No server is raised into load that only the site meter shows, whatever becomes of that meter."""

import pytest
from msgspec.structs import replace

from tests.control.metering.test_lost_phase import COOLING_W, CooledSite
from tests.control.power.test_booked_drops import restart_controllers
from wattlease.control.metering.site_meter import SiteMeterValidator
from wattlease_lab.scenario.schema import JobGroup


def busy_site(cooling_w=COOLING_W):
    return CooledSite(jobs=(JobGroup("work", 24),), cooling_w=cooling_w)


def assert_met(live, answer, cooling_w=COOLING_W):
    assert answer.result == "accepted", answer.reason
    live.wait(live.seconds(answer.end) - live.world.t_s)
    power_mw = live.window_mw(answer.due, answer.end) + cooling_w / 1e6
    assert power_mw.max() <= 1.03 * answer.target_mw and power_mw.mean() <= answer.target_mw


def restart_with_a_silent_meter(live):
    live.wait(16)
    live.shown = lambda _: None
    restart_controllers(live)


@pytest.mark.parametrize("notice_s", [0, 40], ids=["in its window", "before it"])
def test_an_event_is_met_after_every_controller_restarts_with_the_meter_silent(notice_s):
    live = busy_site()
    answer = live.event("e", 10, 40, notice_s, drop_mw=0.05)
    restart_with_a_silent_meter(live)
    assert_met(live, answer)


def test_while_the_log_lacks_the_overhead_nothing_is_raised(monkeypatch):
    monkeypatch.setattr(SiteMeterValidator, "unlogged", lambda *_: None)
    live = busy_site()
    answer = live.event("e", 10, 40, drop_mw=0.05)
    restart_with_a_silent_meter(live)
    assert_met(live, answer)
    live.wait(20)
    assert live.status().work_share == pytest.approx(1)


def test_a_steady_overhead_is_not_logged_again():
    live = busy_site()
    logged = live.leader.ledger.state.loads.overhead
    assert logged.likely_w == pytest.approx(COOLING_W, rel=0.05)
    live.wait(60)
    assert live.leader.ledger.state.loads.overhead is logged


@pytest.mark.parametrize("after_s", [1, 2, 4])
def test_a_phase_that_is_lost_in_a_deep_cut_makes_no_room(after_s):
    cooling_w = 90e3
    live = busy_site(cooling_w)
    answer = live.event("e", 5, 40, drop_mw=0.09)
    live.wait(after_s)
    live.shown = lambda servers_w: (servers_w + cooling_w) * 2 / 3 + live.world.t_s  # Not frozen.
    assert_met(live, answer, cooling_w)


def test_a_likely_overhead_that_was_logged_too_early_is_logged_again():
    live = busy_site()
    loads = live.leader.ledger.state.loads
    early = replace(loads.overhead, likely_w=0.0)
    again = live.leader.site_meter.unlogged(early, live.leader.latest.now)
    assert again.likely_w == pytest.approx(COOLING_W, rel=0.05)
