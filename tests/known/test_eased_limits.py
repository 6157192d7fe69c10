"""A small site that rises to an eased limit, as each does when its fleet gives cover back."""

from tests.fleet.live import LiveFleet
from tests.known.marks import known, require
from wattlease.model import api


@known("resumes keep less room for failed caps than the bound adds once they have been ordered")
def test_a_site_is_not_at_risk_while_it_rises_to_an_eased_limit():
    fleet, risks = LiveFleet((1,), sizes=(40,)), []
    answer = fleet.ask(fleet.request(limit_mw=0.09, hold_s=60), site=0)
    require(answer.result == "accepted", answer.reason)
    fleet.wait(14)
    require(fleet.ask(api.AmendEvent("e", 1, limit_mw=0.18), site=0).accepted, "it was not eased")
    for _ in range(50):
        fleet.wait(0.1)
        risks += fleet.ask(api.GetStatus(), site=0).risks
    require(fleet.power_mw(answer.due, answer.end).max() < 0.18, "it passed the limit")
    assert not risks
