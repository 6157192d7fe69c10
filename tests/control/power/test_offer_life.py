from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup


def test_an_offer_is_accepted_for_two_seconds_though_a_job_is_submitted():
    live = LiveSite(jobs=(JobGroup("work", 12),))
    offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
    live.submit("new", servers=8, pause="never")
    live.wait(1.8)
    assert live.event("e", 10, drop_mw=offer_mw).result == "accepted"
