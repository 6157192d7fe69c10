"""The simulator's own checks catch what they are for, and excuse no more than they must."""

from datetime import datetime

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import site
from wattlease.model.api import EventRequest
from wattlease.model.jobs import ShardKey
from wattlease.model.timing import Ratings
from wattlease.model.views import EventView
from wattlease_lab.backends.simulated import healing, offers, windows
from wattlease_lab.backends.simulated.baselines import off_the_truth
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.commitments import Commitment
from wattlease_lab.backends.simulated.offers import Quote, RefusedOffer
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.backends.simulated.steep_requests import set_apart
from wattlease_lab.checks import minute_ramp
from wattlease_lab.checks.findings import CheckTerms, MinuteRampTerms
from wattlease_lab.record import DrillRecord, EventAnswer, EventSent, FaultLine, MeterTrace
from wattlease_lab.scenario.genesis import site_of

BASELINE_MW, DROP_MW = 10.0, 4.0
SENT = EventSent(10.0, "e", 10.0, deadline_s=1.0, hold_s=20.0, hall=None, drop_mw=DROP_MW)
SOME_DAY = datetime.fromisoformat("2030-01-01T00:00Z")
ACCEPTED = EventView(
    "e",
    EventRequest("e", SENT.deadline_s, SENT.hold_s, DROP_MW),
    "accepted",
    "ended",
    BASELINE_MW,
    BASELINE_MW - DROP_MW,
    None,
    None,
    *[SOME_DAY] * 3,
    "grid",
    None,
    "kept",
)


def meter(*steps):
    """The baseline, and then each (time, MW) in turn."""
    levels = [(0, BASELINE_MW), *steps]
    times_s = (step / 20 for step in range(800))
    power = ((t_s, 1e6 * [mw for at_s, mw in levels if at_s <= t_s][-1]) for t_s in times_s)
    return MeterTrace.from_rows([(t_s, w, 1, 1, 0, 0, 0, w) for t_s, w in power])


@pytest.mark.parametrize(
    ("refused_s", "acceptances_s", "elected_s", "shed", "caught"),
    [
        pytest.param(10.01, [], [], False, True, id="nothing changed"),
        pytest.param(10.01, [(9.0, 9.9)], [], False, True, id="accepted before the quote"),
        pytest.param(10.01, [(10.02, 10.1)], [], False, True, id="sent after the refusal"),
        pytest.param(10.01, [(9.9, 10.0)], [], False, False, id="accepted in between"),
        pytest.param(11.0, [], [], False, True, id="the leader ran out of time"),
        pytest.param(11.0, [], [9.95], False, True, id="a failover before the request"),
        pytest.param(10.4, [], [10.3], False, True, id="a successor with time to pause"),
        pytest.param(10.6, [], [10.5], False, False, id="a successor with none"),
        pytest.param(10.6, [], [10.5], True, True, id="a successor with nothing left to pause"),
        pytest.param(10.9, [], [10.8], True, False, id="a successor with no time to confirm it"),
    ],
)
def test_a_refused_offer(refused_s, acceptances_s, elected_s, shed, caught):
    answer = EventAnswer(refused_s, "e", "refused", BASELINE_MW, feasible_mw=0.0, reason="no")
    refused = [RefusedOffer(Quote("standing", 9.99, DROP_MW, BASELINE_MW), SENT, answer)]
    power = meter((10.2, 5.9)) if shed else meter()
    findings = offers.check(refused, acceptances_s, elected_s, power, site_of(site()))
    assert [not each.excuse for each in findings] == [caught]


@pytest.mark.parametrize(("fallen", "caught"), [(-0.02, True), (0.002, True), (0.004, False)])
def test_an_offer_may_be_refused_only_if_the_baseline_fell_past_its_slack(fallen, caught):
    answer = EventAnswer(10.01, "e", "refused", BASELINE_MW * (1 - fallen), reason="no")
    refused = [RefusedOffer(Quote("standing", 9.99, DROP_MW, BASELINE_MW), SENT, answer)]
    [finding] = offers.check(refused, [], [], meter(), site_of(site()))
    assert (not finding.excuse) == caught


def rules(commitment, power):
    return [each.rule for each in windows.check(power, [commitment], Ratings())]


@pytest.mark.parametrize(
    ("verdict", "steps", "fallen_mw", "wrong"),
    [
        ("kept", [(10.5, 5.9)], 0, False),
        ("missed", [(10.5, 5.9)], 0, True),
        ("kept", [(10.5, 5.9), (20, 7), (23, 5.9)], 0, True),
        ("missed", [(10.5, 5.9), (20, 7), (23, 5.9)], 0, False),
        ("unknown", [(10.5, 5.9), (20, 7), (23, 5.9)], 0, False),
        ("kept", [(10.5, 5.9), (20, 6.3), (23, 5.9)], 0, True),
        ("kept", [(10.5, 6.1)], 0, True),
        ("missed", [(10.5, 6.1)], 0, False),
        ("missed", [(10.5, 5.8), (20, 6.1), (23, 5.8)], 0, True),
        ("kept", [(10.5, 5.9)], 2, True),
        ("kept", [(10.5, 5.9)], 7, True),
    ],
)
def test_a_verdict_is_held_to_the_true_power(verdict, steps, fallen_mw, wrong):
    commitment = Commitment.of(SENT, replace(ACCEPTED, fallen_mw=fallen_mw))
    commitment.last_view = replace(commitment.answer, verdict=verdict)
    assert rules(commitment, meter(*steps)) == ["reads"] * wrong


@pytest.mark.parametrize("verdict", ["kept", "missed"])
def test_a_target_may_not_move_after_its_acceptance(verdict):
    commitment = Commitment.of(SENT, ACCEPTED)
    commitment.last_view = replace(ACCEPTED, verdict=verdict, fallen_mw=3)
    commitment.sent = replace(SENT, t_s=2.0, start_s=5.0)
    assert rules(commitment, meter((10.5, 5.5))) == ["target"]


@pytest.mark.parametrize(
    ("target_mw", "steps", "broken"),
    [
        (4, [(10.5, 5.9), (21.9, 3.9)], []),
        (4, [(10.5, 5.9), (22.3, 3.9)], ["deadline"]),
        (4, [(10.5, 6), (21.9, 4.1)], ["delivery"]),
        (8, [(10.5, 5.9), (20.05, 7.9)], []),
        (8, [(10.5, 5.9), (19.9, 7.9)], ["deadline"]),
    ],
)
def test_an_amended_target_applies_on_time_and_no_sooner(target_mw, steps, broken):
    commitment = Commitment.of(SENT, ACCEPTED)
    commitment.revision = 1
    commitment.retarget(target_mw, sent_s=20, answered_s=20.1, within_s=2)
    assert rules(commitment, meter(*steps)) == broken


def test_an_unacknowledged_checkpoint_does_not_stand_in_for_a_lost_one():
    run = Run(SimPlan(site(2)))
    run.world.run_for(5)
    storage, clients = run.cluster.storage, Clients(run.cluster, lambda _: None)
    for store in storage.stores.values():
        for copy in [copy for copy in store.disk.blobs if copy[0].job == 1]:
            del store.disk.blobs[copy]
    storage.seed(ShardKey(1, 99, 0), 1, b"uploaded, never logged", ("store-0", "store-1"))
    assert healing.copies(run.cluster, clients) == [0, 2]


@pytest.mark.parametrize(("stated_mw", "wrong"), [(9.5, False), (9.9, False), (10.15, True)])
def test_a_dip_that_came_and_went_excuses_a_tenth_of_its_depth_in_a_baseline(stated_mw, wrong):
    power, range_w = meter((14, 5), (15, 10)), (stated_mw * 1e6,) * 2
    assert bool(off_the_truth(power, None, 40, [(10, 20)], range_w)) == wrong


@pytest.mark.parametrize("standard", ["budget", "wild"])
@pytest.mark.parametrize(("drop_mw", "cover_mw"), [(0.008, 0.024), (0.008, 0.048), (0.02, 0.037)])
def test_no_cover_is_excused_from_the_minutes_limit(drop_mw, cover_mw, standard):
    """A drop of 8 kW is just gentle, and one of 20 kW is steep."""
    sent = EventSent(10.0, "e", 10.0, deadline_s=20.0, hold_s=9.0, hall=None, drop_mw=drop_mw)
    history = [sent, EventAnswer(10.1, "e", "accepted", BASELINE_MW)]
    assert minute_rules(history, drop_mw + cover_mw, standard) == ["minute ramp"]


@pytest.mark.parametrize(
    ("fault_s", "fall_mw", "rule"),
    [(10.05, 0.06, "steep request"), (10.05, 0.09, "minute ramp"), (9.0, 0.06, "minute ramp")],
)
def test_a_request_that_a_fault_overtook_is_excused_only_its_drop(fault_s, fall_mw, rule):
    sent = EventSent(10.0, "e", 10.0, deadline_s=20.0, hold_s=9.0, hall=None, drop_mw=0.05)
    fault = FaultLine(fault_s, "cut", "agent", ["gpu-00000"], "begin")
    history = sorted(
        [sent, fault, EventAnswer(10.1, "e", "refused", BASELINE_MW)], key=lambda x: x.t_s
    )
    assert minute_rules(history, fall_mw, "wild") == [rule]


def minute_rules(history, fall_mw, standard):
    record = DrillRecord(meter((28, BASELINE_MW - fall_mw)), history)
    terms = CheckTerms(40, 20, 1.0, minute_ramp=MinuteRampTerms(0.035, 3, 0.0))
    findings = list(minute_ramp.check(record, terms))
    return [x.rule for x in set_apart(findings, record, terms, SimPlan(site(), standard))]
