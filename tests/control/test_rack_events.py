"""An event that is tried on one rack, held to that rack's true power."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.test_switching import switch
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.model.leases import Phase
from wattlease.model.reserves import ReserveRequest
from wattlease.model.rollout import Rollout
from wattlease.model.tree import Where
from wattlease_lab.scenario.schema import JobGroup

RACK = {"hall": "1", "rack": "1-gpu-1"}
RACK_MW, SITE_MW = 5 * 0.0061, 20 * 0.0061


def make(**given):
    live = LiveSite(changeable=True, layout={"halls": 2, "rack_size": 5}, **given)
    live.cluster.scope_meter.watch(Where(**RACK))
    return live


def judged(live, answer):
    """Its last view, and the rack's true power through its window."""
    assert answer.result == "accepted", answer.reason
    live.wait(live.seconds(answer.end) - live.world.t_s + 10)
    window_s = live.seconds(answer.due), live.seconds(answer.end)
    _, power_w = live.cluster.scope_meter.between(Where(**RACK), *window_s)
    return live.ask(api.GetEvent(answer.id)), power_w / 1e6


@pytest.mark.slow
def test_the_only_rack_under_control_keeps_its_whole_offer_through_a_failover():
    live = make(control=Rollout())
    assert live.event("early", 10, drop_mw=0.01, **RACK).rehearsal.accepted
    assert switch(live, on=True, **RACK).applied
    live.settle(at_least_s=15)
    offer = live.ask(api.GetOffer(**RACK))
    assert offer.baseline_mw == pytest.approx(RACK_MW, rel=0.015)
    assert offer.firm[-1].firm_mw == pytest.approx(offer.firm[2].firm_mw, rel=0.01)
    answer = live.event("e", 10, 20, drop_mw=offer.firm[2].firm_mw, **RACK)
    live.wait(15)
    assert [rack.name for rack in live.status().racks] == [RACK["rack"]]
    live.cluster.leader().kill()
    view, rack_mw = judged(live, answer)
    assert view.verdict == "kept" and rack_mw.max() <= answer.target_mw < 0.5 * RACK_MW
    others_mw = live.window_mw(answer.due, answer.end) - rack_mw
    assert others_mw == pytest.approx(SITE_MW - RACK_MW)
    trace = live.ask(api.GetTrace("e"))
    assert trace.figures.delivery == pytest.approx(1.05, abs=0.06)
    assert 3 <= len(trace.costs) <= 5


@pytest.mark.slow
def test_an_event_for_the_site_is_neither_stacked_on_a_racks_nor_shares_its_energy():
    live = make()
    trial = live.event("trial", 5, 20, drop_mw=0.01, **RACK)
    live.wait(7)
    again = live.event("again", 5, 10, drop_mw=0.005, **RACK)
    assert again.baseline_mw == pytest.approx(RACK_MW, rel=0.015)
    sold = live.event("sold", 5, 10, drop_mw=0.03, programme="p")
    assert sold.stacked_mw == 0 and sold.baseline_mw == pytest.approx(SITE_MW, rel=0.01)
    live.assert_kept(sold)
    view, rack_mw = judged(live, trial)
    assert view.verdict == "kept" and np.all(rack_mw <= trial.target_mw)
    assert live.ask(api.GetTrace("sold")).figures.shared_mwh == 0
    statement = live.ask(api.GetStatement(f"{sold.due:%Y-%m}"))
    assert [event.id for event in statement.events] == ["sold"]


@pytest.mark.slow
def test_a_booked_rack_keeps_its_servers_and_its_event_while_other_racks_change():
    live = make()
    booked = live.event("e", 10, 10, notice_s=40, drop_mw=0.01, **RACK)

    def merged(rack, into):
        servers = live.site_in_force().servers
        return live.apply(
            servers=tuple(replace(x, rack=into) if x.rack == rack else x for x in servers)
        )

    assert "join or leave rack" in merged("1-gpu-1", "1-gpu-0").refusals[0]
    assert not merged("0-gpu-1", "0-gpu-0").refusals
    view, rack_mw = judged(live, booked)
    assert view.verdict == "kept" and rack_mw.max() <= booked.target_mw


@pytest.mark.slow
def test_a_reserve_fires_while_a_rack_is_held():
    live = make()
    calendar = live.world.calendar
    reserve = ReserveRequest("r", 0.02, calendar(3), calendar(600), 2, 10)
    assert live.ask(api.BookReserve(reserve)).result == "accepted"
    trial = live.event("trial", 10, 30, drop_mw=0.01, **RACK)
    live.wait(12)
    live.ask(api.CallReserve("r", "call"))
    assert judged(live, trial)[0].verdict == "kept"
    [firing] = (x for x in live.leader.ledger.state.events.values() if x.reserve)
    assert live.ask(api.GetEvent(firing.request.id)).verdict == "kept"


def test_a_rack_must_exist_and_only_a_few_may_have_events():
    live = make()
    assert "has no rack 'r9'" in live.event("e", 10, drop_mw=0.01, hall="0", rack="r9").message
    assert "which hall" in live.ask(api.GetOffer(rack=RACK["rack"])).message
    for terms in ({"rack": "r"}, RACK | {"programme": "p"}):
        with pytest.raises(ValueError, match="needs its hall"):
            api.EventRequest("e", 10, 10, 1, **terms)


def test_a_job_that_waits_for_its_launch_is_not_in_a_racks_baseline():
    live = make(jobs=(JobGroup("work", 19),))
    [free] = np.flatnonzero(~live.snapshot().has_job)
    rack = {name: getattr(live.cluster.site.servers[free], name) for name in RACK}
    before_mw = live.ask(api.GetOffer(**rack)).baseline_mw
    live.send(api.SubmitJob("new", JobSpec("work")))
    while not live.snapshot().has_job[free]:
        live.wait(0.005)
    live.event("all", 2, 60, limit_mw=0.001, mandatory=True)
    live.wait(8)
    live.cluster.leader().kill()  # The next one takes the table's figures from the log.
    live.wait(4)
    assert live.snapshot().phase[free] == Phase.READY
    assert live.ask(api.GetOffer(**rack)).baseline_mw == pytest.approx(before_mw, rel=0.015)
