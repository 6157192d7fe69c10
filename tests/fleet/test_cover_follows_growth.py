from tests.fleet.live import LiveFleet
from wattlease.control.shares import outlook
from wattlease.model import api

MORE_MW = 0.012


def test_the_others_cover_for_servers_that_a_site_adds_after_a_booking(monkeypatch):
    fleet = LiveFleet()
    event, safe_w = fleet.accepted(drop_mw=0.04, notice_s=120), outlook._safe_w
    grown = fleet.sites[0].leader().core.leader
    safe_mw = safe_w(grown.view()) / 1e6 + MORE_MW

    def with_more_servers_w(view):
        return safe_w(view) + MORE_MW * 1e6 * (view.inventory.site is grown.inventory.site)

    monkeypatch.setattr(outlook, "_safe_w", with_more_servers_w)
    fleet.wait(25)
    own_mw, *others_mw = (share.limit_mw for share in fleet.ask(api.GetSplit("e")))
    assert max(own_mw, safe_mw) + sum(others_mw) <= event.target_mw * 1.001
