"""tests/control/power/test_offer_life.py has the same steps under one leader, where they pass."""

from tests.control.live import LiveSite
from tests.known.marks import known, require


@known("only the leader that made an offer knows the load from which it counted")
def test_an_offer_stands_though_jobs_end_in_an_event_and_the_leader_dies():
    live = LiveSite()
    require(live.event("first", 2, hold_s=60, drop_mw=0.002).result == "accepted", "refused")
    live.wait(15)
    offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
    live.end_jobs(2)
    live.cluster.leader().kill()
    live.wait(1.5)
    assert live.event("e", 10, drop_mw=offer_mw).result == "accepted"
