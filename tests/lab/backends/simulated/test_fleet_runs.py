"""The simulator's fleets: that they replay, that their faults bite, and that the oracle sees."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.planted import replica
from tests.lab.backends.simulated.sites import site
from wattlease.control.leader import Leader
from wattlease.control.ramp.book import RampBook
from wattlease.control.replica import Replica
from wattlease.fleet.replica import FleetReplica
from wattlease.model import api
from wattlease.model.shares import SiteOutlook
from wattlease_lab.backends.simulated.fleet.draw import draw_fleet
from wattlease_lab.backends.simulated.fleet.plan import FleetPlan, load_any_plan
from wattlease_lab.backends.simulated.fleet.run import FleetRun
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.record import EventAnswer, FaultLine
from wattlease_lab.scenario.fleets import FleetScenario, ScenarioSite
from wattlease_lab.scenario.loads import busy_mw
from wattlease_lab.scenario.schema import ScenarioEvent, ScenarioFault

SITE = site(4)
EVENT = ScenarioEvent("e", 10, deadline_s=10, hold_s=5, drop_mw=0.3 * busy_mw(SITE))


def three_sites(*faults, event=EVENT, duration_s=26, standard="drill", **planted):
    sites = (ScenarioSite(SITE, round_trip_ms=300),) * 3
    scenario = FleetScenario("f", 1, duration_s, sites, (event,), faults)
    return FleetRun(FleetPlan(scenario, standard), **planted)


@pytest.mark.full
def test_a_stored_plan_replays_its_seed_exactly(tmp_path):
    plan = draw_fleet(2)
    (tmp_path / "plan.json").write_bytes(msgspec.json.encode(plan))
    assert FleetRun(load_any_plan(tmp_path / "plan.json")).play() == FleetRun(plan).play()


def test_an_answer_takes_a_round_trip_and_like_sites_have_their_own_luck():
    run = three_sites()
    assert run.play().violations == []
    (answer,) = run.record.lines(EventAnswer)
    assert (answer.result, answer.t_s > 10.3) == ("accepted", True)
    assert len({each.world.rng("any").random() for each in run.sites}) == 3


def test_a_cut_site_takes_no_share_and_the_fleet_elects_a_new_leader():
    cut = ScenarioFault("cut", "link", at_s=9.9, site=1)
    run = three_sites(cut, ScenarioFault("kill", "fleet_leader", on_accept="e"))
    assert run.play().violations == []
    assert [(x.target, x.site) for x in run.record.lines(FaultLine)] == [
        ("link", 1),
        ("fleet_leader", None),
    ]
    assert [bool(x.leader().core.ledger.state.events) for x in run.sites] == [True, False, True]
    assert max(run.fleet.log_oracle.elected_at.values()) > run.world.zero + 10


def misheard(run, change):
    """The fleet is asked for something else than its client believes."""
    ask = run.clients.ask
    run.clients.ask = lambda request, *rest, **named: ask(change(request), *rest, **named)
    return run.play().violations[0]


@pytest.mark.parametrize("less", [{"drop_mw": 0.9 * EVENT.drop_mw}, {"hold_s": 2}])
def test_shares_that_are_too_shallow_or_too_short_are_caught(less):
    def change(request):
        submits = isinstance(request, api.SubmitEvent)
        return api.SubmitEvent(replace(request.event, **less)) if submits else request

    found = misheard(three_sites(), change)
    assert (found.rule, "logs allowed" in found.message) == ("shares", True)


def test_a_share_that_outlives_its_cancel_is_caught():
    def change(request):
        return api.GetStatus() if isinstance(request, api.CancelEvent) else request

    run = three_sites(event=replace(EVENT, hold_s=100, cancel_s=13), duration_s=35)
    found = misheard(run, change)
    assert (found.rule, "held a share" in found.message) == ("shares", True)


class InflatesItsBaseline(Replica):
    def _handle(self, request, caller, reply, now):
        def inflated(outcome):
            outlook = msgspec.json.decode(outcome, type=SiteOutlook)
            facts = replace(outlook.facts, baseline_w=1.03 * outlook.facts.baseline_w)
            reply(msgspec.json.encode(replace(outlook, facts=facts)))

        is_poll = isinstance(request, api.GetOutlook)
        super()._handle(request, caller, inflated if is_poll else reply, now)


class BooksNothing(RampBook):
    def grant(self, claims, *rest):
        claims.watts[:] = 0
        return super().grant(claims, *rest)


UNBOOKED = replica(leader_type=type("BrokenLeader", (Leader,), {"book_type": BooksNothing}))


@pytest.mark.full
@pytest.mark.parametrize(
    ("planted", "rule"), [(InflatesItsBaseline, "target"), (UNBOOKED, "ramp book")]
)
def test_a_bug_in_the_sites_is_caught_though_the_event_is_kept(planted, rule):
    run = three_sites(standard="budget", parts=Parts(replica=planted))
    assert {each.rule for each in run.play().violations} == {rule}


@pytest.mark.full
@pytest.mark.parametrize("for_s", [0.001, 5])
def test_a_refused_offer_is_excused_by_no_cut(for_s):
    def greedy(request):
        takes = isinstance(request, api.SubmitEvent) and request.event.id != "e"
        return api.SubmitEvent(replace(request.event, drop_mw=99)) if takes else request

    cut = ScenarioFault("cut", "link", at_s=10.2, for_s=for_s, site=1)
    run = three_sites(cut, event=replace(EVENT, drop_mw=99, take_offer=True), standard="budget")
    ask = run.clients.ask
    run.clients.ask = lambda request, *rest, **named: ask(greedy(request), *rest, **named)
    assert {each.rule for each in run.play().violations} == {"offer"}


class BlamesItsBaseline(FleetReplica):
    """It refuses its own offer, and states a baseline so low that this seems right."""

    def _handle(self, request, caller, reply, now):
        if isinstance(request, api.SubmitEvent) and request.event.id != "e":
            request = api.SubmitEvent(replace(request.event, baseline_mw=1.8 * busy_mw(SITE)))
        super()._handle(request, caller, reply, now)


@pytest.mark.full
def test_a_false_baseline_does_not_excuse_a_refused_offer():
    event = replace(EVENT, drop_mw=99, take_offer=True)
    run = three_sites(event=event, standard="budget", replica=BlamesItsBaseline)
    assert {each.rule for each in run.play().violations} == {"target"}
    assert [each.result for each in run.record.lines(EventAnswer)] == ["refused"] * 2
