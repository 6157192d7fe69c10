from tests.control.live import LiveSite
from wattlease.model import api


def test_an_event_is_not_charged_for_the_time_for_which_it_was_put_off():
    live = LiveSite(6)
    assert live.event("e", 600, hold_s=8, limit_mw=0.017).result == "accepted"
    live.wait(25)
    assert live.ask(api.AmendEvent("e", 1, start=live.world.calendar(3600))).accepted
    live.wait(40)
    assert live.ask(api.AmendEvent("e", 2, start=live.world.calendar(0), deadline_s=2)).accepted
    live.wait(25)
    trace = live.ask(api.GetTrace("e"))
    assert trace.complete
    assert 8 < max(job.lost_s for job in trace.costs) < 25
