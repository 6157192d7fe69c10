"""A miss is excused only by a fault that the guarantees name, and that could have caused it."""

import numpy as np
import pytest

from tests.lab.backends.simulated.sites import site
from wattlease_lab.backends.simulated.excuses import Excuses
from wattlease_lab.backends.simulated.overruns import overruns
from wattlease_lab.backends.simulated.plan import SimFault, SimPlan
from wattlease_lab.backends.simulated.run import Outcome
from wattlease_lab.backends.simulated.sweep import Totals
from wattlease_lab.checks.findings import Finding, Miss
from wattlease_lab.checks.misses import Owing, wait
from wattlease_lab.record import DrillRecord, FaultLine, InstanceStop, MeterTrace

SITE = site(20)
TARGET_MW, DUE_S, END_S = 0.06, 50, 150
T_S = np.arange(DUE_S, END_S, 0.05)
LATE, LET_GO = (DUE_S, 60), (100, 105)


def fault(target, count, from_s, to_s, kind="kill"):
    names = [f"{target}-{number}" for number in range(count)]
    return [FaultLine(t_s, kind, target, names, x) for t_s, x in ((from_s, "begin"), (to_s, "end"))]


def over(span_s, kind="event", by_mw=0.01, asked_s=40):
    power_mw = 0.99 * TARGET_MW + by_mw * ((span_s[0] <= T_S) & (span_s[1] > T_S))
    miss = Owing.of(kind, asked_s, T_S, power_mw, TARGET_MW).peak_miss()
    return Miss(kind, asked_s, miss.stretches, fired_s=DUE_S - 1)


def excuse(miss, lines=(), mishaps=(), leaders_lost_s=(), work=1.0):
    meter = MeterTrace.from_rows([(t_s, 1e5, work, 1, 0, 0, 0, 1e5) for t_s in range(END_S)])
    record = DrillRecord(meter, list(lines))
    past = overruns(SimPlan(SITE, "wild", tuple(mishaps)), record, leaders_lost_s)
    return Excuses(SITE, record, past).apply(Finding("deadline", "", miss)).excuse


@pytest.mark.parametrize(
    ("miss", "lines", "expected"),
    [
        pytest.param(over(LATE), [], "", id="no fault"),
        pytest.param(over(LATE), fault("controller", 2, 45, 55), "no quorum", id="no quorum"),
        pytest.param(over(LATE), fault("controller", 1, 45, 55), "", id="one controller"),
        pytest.param(over(LATE), fault("controller", 2, 5, 15), "", id="long before"),
        pytest.param(over(LATE), fault("controller", 2, 52, 58), "", id="after the deadline"),
        pytest.param(over((50, 90)), fault("controller", 2, 45, 55), "", id="no recovery"),
        pytest.param(over(LET_GO), fault("controller", 3, 45, 140), "", id="reached, no leader"),
        pytest.param(over(LET_GO), fault("relay", 2, 95, 110), "", id="reached, no relay"),
        pytest.param(over(LET_GO), fault("agent", 9, 95, 110, "cut"), "", id="reached, cut off"),
        pytest.param(
            over(LET_GO),
            fault("agent", 9, 95, 99, "crash"),
            "over 5% of the servers crashed",
            id="reached, and servers boot",
        ),
        pytest.param(over(LATE), fault("agent", 1, 45, 55), "", id="5% of the servers"),
        pytest.param(
            over(LATE), fault("agent", 2, 45, 55), "over 5% of the servers lost", id="10%"
        ),
        pytest.param(over(LATE, by_mw=0.05), fault("agent", 2, 45, 55), "", id="more than theirs"),
        pytest.param(over(LATE), fault("store", 3, 45, 55), "", id="stores, and no parking"),
        pytest.param(
            over((50, 150), asked_s=0),
            fault("store", 3, 5, 15),
            "saves that cannot be stored, as jobs were to be parked",
            id="stores, and parking",
        ),
        pytest.param(
            over(LATE, "fall"), fault("controller", 3, 48, 70), "", id="a fall needs none"
        ),
        pytest.param(over(LATE, "call"), fault("controller", 2, 48, 70), "", id="a call needs one"),
        pytest.param(wait("offer", 40, 41), fault("relay", 1, 39, 45), "", id="an offer stands"),
        pytest.param(wait("answer", 40, 44), fault("agent", 9, 39, 45, "crash"), "", id="answer"),
    ],
)
def test_a_fault_excuses_only_what_it_could_have_caused(miss, lines, expected):
    assert excuse(miss, lines) == expected


@pytest.mark.parametrize(("span_s", "excused"), [(LATE, True), (LET_GO, False)])
def test_neither_new_leaders_nor_the_network_may_let_a_reached_target_go(span_s, excused):
    assert bool(excuse(over(span_s), leaders_lost_s=range(0, END_S, 5))) == excused
    assert bool(excuse(over(span_s), mishaps=[SimFault("weather", 45, 100)])) == excused


@pytest.mark.parametrize(("work", "excused"), [(0.8, True), (1.0, False)])
def test_a_reserve_is_excused_by_lapsed_leases_only_if_jobs_were_truly_slowed(work, excused):
    assert bool(excuse(over(LATE, "fall"), fault("controller", 3, 30, 70), work=work)) == excused


@pytest.mark.parametrize(("servers", "excused"), [(1, False), (2, True)])
def test_a_reserve_is_excused_no_more_than_the_load_that_has_ended(servers, excused):
    ended = InstanceStop(45, "job", 1, 0, "done", [f"gpu-0000{n}" for n in range(servers)])
    assert bool(excuse(over(LATE, "call"), [ended])) == excused


def test_a_sweep_counts_each_kind_of_excuse():
    totals, miss = Totals(), Finding("response", "", excuse="a faulty network")
    for misses in ([miss, miss], [miss, Finding("offer", "", excuse="no quorum")], []):
        totals.add(Outcome(1, "wild", 20, (), [], misses, None, 0, ""))
    assert totals.excused == {"response: a faulty network": 2, "offer: no quorum": 1}
