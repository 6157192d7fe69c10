"""The cluster's own account of an event, against the simulated plant's truth."""

from datetime import timedelta

import msgspec
import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import WORK, cut, offer, site
from wattlease.control.power.booked_falls import BookedFalls
from wattlease.model import api, views
from wattlease.reports.event_report import EventReport
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.plan import Amend, EventOptions, SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.checks import targets
from wattlease_lab.checks.windows import exchanges
from wattlease_lab.scenario.schema import JobGroup, ScenarioEvent, ScenarioFault

EVENT = ScenarioEvent("e", at_s=10, deadline_s=10, hold_s=20, drop_mw=0.04, expect="accept")
ROUND_S = 0.25
JOBS = (
    JobGroup("work", 4, nodes=4, weight=5, checkpoint_gb=40, checkpoint_every_s=120),
    JobGroup("work", 24, checkpoint_gb=20, checkpoint_every_s=120),
)


def play(*events, duration_s=55, seed=1, servers=40, layout=None, plan=None, **tables):
    tables = {"workloads": (replace(WORK, swing=0.03),), "jobs": JOBS} | tables
    scenario = site(servers, seed, layout, events=events, **tables)
    run = Run(SimPlan(replace(scenario, duration_s=duration_s), **plan or {}))
    return run, run.play()


def ask(run, request, kind):
    answers = []
    Clients(run.cluster, lambda _: None).ask(request, answers.append)
    run.world.run_for(1)
    return msgspec.json.decode(answers[0], type=kind)


def report(run, name="e"):
    return EventReport(ask(run, api.GetTrace(name), views.Trace))


def mean_mw(run, from_s, to_s, hall=None):
    return run.record.meter.between(from_s, to_s).power_w(hall).mean() / 1e6


def record_s(run, at):
    return run.world.t_s + (at - run.world.calendar()).total_seconds()


KINDS = {
    "calm": (EVENT, ()),
    "fast": (replace(EVENT, deadline_s=1), ()),
    "deep": (offer("e", 10, 10, 20), ()),
    "cut off": (EVENT, (cut(9, 25),)),
    "failovers": (
        replace(EVENT, drop_mw=0.09),
        tuple(ScenarioFault("kill", "leader", at_s=s, for_s=5) for s in (28, 40.5)),
    ),
}


@pytest.mark.parametrize("seed", [1, *(pytest.param(x, marks=pytest.mark.full) for x in (2, 3))])
@pytest.mark.parametrize("kind", KINDS)
def test_the_figures_are_the_plants(kind, seed):
    event, faults = KINDS[kind]
    run, outcome = play(
        event, faults=faults, seed=seed, layout={"ramp_mw_per_s": 0.03}, duration_s=60
    )
    asked, true = exchanges(run.record.history)[-1], outcome.figures.events[-1]
    own = report(run, true.id)
    true_mwh = (true.baseline_mw - targets.mean_mw(run.record.meter, asked)) * 20 / 3600
    assert own.trace.event.verdict == "kept"
    assert own.figures.delivered_mwh == pytest.approx(true_mwh, rel=0.02)
    assert own.figures.work_lost == pytest.approx(true.work_lost, rel=0.1)
    assert own.figures.recovery_s == pytest.approx(true.recovery_s, rel=0.1, abs=ROUND_S)


@pytest.mark.parametrize(("kind", "verdict"), [("pause", "missed"), ("cut", "unknown")])
def test_silent_servers_prove_a_miss_only_if_their_switches_show_them_on(kind, verdict):
    """One that is out of all reach may have lost power, or its job may have ended."""
    deep = offer("e", 10, 60, 5)
    silence = ScenarioFault(kind, "agent", at_s=10.1, share=0.7)
    run, outcome = play(deep, duration_s=82, faults=(silence,), jobs=(JobGroup("work", 40),))
    true = outcome.figures.events[-1]
    assert true.peak_mw > 1.03 * true.target_mw
    assert report(run, true.id).trace.event.verdict == verdict


@pytest.mark.parametrize(("cut_off", "verdict"), [(0.05, "kept"), (0.4, "unknown")])
def test_the_relays_tallies_show_a_window_kept_with_every_controller_dead(cut_off, verdict):
    dead = ScenarioFault("kill", "controller", at_s=22, share=1.0, for_s=14)
    silence = ScenarioFault("cut", "agent", at_s=21 if cut_off > 0.05 else 5, share=cut_off)
    run, _ = play(replace(EVENT, hold_s=25, drop_mw=0.09), faults=(dead, silence))
    assert report(run).trace.event.verdict == verdict


def test_a_miss_with_every_controller_dead_is_called_one(monkeypatch):
    booked = replace(EVENT, notice_s=20, hold_s=5, drop_mw=0.12)
    dead = ScenarioFault("kill", "controller", at_s=15, share=1.0, for_s=32)
    # Servers would meet it by themselves, so it is left out of their paths.
    monkeypatch.setattr(BookedFalls, "_to_come", lambda *_: iter(()))
    disarmed = ScenarioFault("kill", "relay", at_s=17, share=1.0, for_s=1)
    run, outcome = play(booked, faults=(dead, disarmed))
    [true] = outcome.figures.events
    assert true.peak_mw > 1.03 * true.target_mw
    assert report(run).trace.event.verdict == "missed"


@pytest.mark.parametrize("hold_s", [2, 20])
def test_a_window_in_which_nothing_was_read_is_not_kept(hold_s):
    frozen = ScenarioFault("pause", "relay", at_s=19.5, share=1.0, for_s=hold_s + 3)
    run, _ = play(replace(EVENT, hold_s=hold_s), faults=(frozen,))
    assert report(run).trace.event.verdict == "unknown"


def baseline_error_with_no_relay(**options):
    dead = ScenarioFault("kill", "relay", at_s=11, share=1.0, for_s=9)
    _, outcome = play(replace(EVENT, at_s=22), faults=(dead,), duration_s=25, **options)
    (event,) = outcome.figures.events
    return event.baseline_mw / event.true_baseline_mw - 1


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_leases_run_on_in_the_baseline_of_a_leader_that_has_heard_nobody(seed):
    jobs = tuple(replace(group, count=10 * group.count) for group in JOBS)
    assert abs(baseline_error_with_no_relay(seed=seed, servers=400, jobs=jobs)) < 0.01


def test_that_baseline_is_unbiased_on_a_site_so_small_that_chance_moves_it_by_a_percent():
    errors = [baseline_error_with_no_relay(seed=seed) for seed in range(1, 17)]
    assert abs(sum(errors) / len(errors)) < 0.005
    assert max(map(abs, errors)) < 0.025


@pytest.mark.parametrize("hall", [None, 0])
def test_overlapping_events_claim_each_watt_hour_once(hall):
    second = ScenarioEvent("f", 15, 10.4, 10, drop_mw=0.06 if hall is None else 0.02, hall=hall)
    run, _ = play(EVENT, second, layout={"halls": 2})
    reports = report(run), report(run, "f")
    true_mwh = (reports[0].figures.baseline_mw - mean_mw(run, 20, 40)) * 20 / 3600
    assert sum(each.figures.delivered_mwh for each in reports) == pytest.approx(true_mwh, rel=0.02)
    assert min(each.figures.delivered_mwh for each in reports) > 0.1 * true_mwh
    meter = run.record.meter.between(10, 55)
    true_lost = 45 * (meter.column("work_full") - meter.column("work_rate")).mean()
    costs = [cost for each in reports for cost in each.costs]
    assert sum(x.lost_s * x.weight * x.servers for x in costs) == pytest.approx(true_lost, rel=0.1)


def test_an_outsider_can_check_the_baseline_of_a_hall_that_jobs_left_first():
    booked = ScenarioEvent("e", 10, 10, hold_s=200, drop_mw=0.02, notice_s=30, hall=0, cancel_s=60)
    run, outcome = play(booked, duration_s=70, layout={"halls": 2}, jobs=(JobGroup("work", 24),))
    trace = report(run).trace
    (period,), (moved,) = trace.baseline_periods, trace.departures
    times_s = [record_s(run, at) for at in (period.since, period.until)]
    # Readings are a second old, and a site at rest is sampled once a second.
    assert 8 <= times_s[1] <= 9.3 and times_s[1] - times_s[0] == pytest.approx(10, abs=0.01)
    assert trace.event.baseline_mw == pytest.approx(mean_mw(run, *times_s, hall=0), rel=0.01)
    assert (trace.site, moved.why, moved.jobs) == (
        "by-hand",
        "moved",
        outcome.figures.stops["moved"],
    )
    assert trace.samples[0].at + timedelta(seconds=10) < moved.first < trace.event.start


def test_an_amended_event_has_one_report():
    options = {
        "e": EventOptions(amendments=(Amend(12, later_s=5), Amend(32, depth=1.5, within_s=3)))
    }
    run, _ = play(replace(EVENT, notice_s=4), plan={"options": options}, duration_s=65)
    own = report(run)
    assert (own.trace.event.verdict, len(own.targets)) == ("kept", 2)
    true_mwh = (own.figures.counted_from_mw - mean_mw(run, 29, 49)) * 20 / 3600
    assert own.figures.delivered_mwh == pytest.approx(true_mwh, rel=0.02)


def test_a_cancelled_booking_keeps_its_slot_and_takes_no_trace():
    run, _ = play(replace(EVENT, notice_s=86_400, cancel_s=12), duration_s=15)
    own = report(run)
    event = own.trace.event
    assert (event.end - event.due, event.verdict) == (timedelta(seconds=20), "none")
    assert (own.trace.complete, own.trace.samples, own.figures.window_s) == (True, [], 0)
    assert "cancelled before its window opened" in own.page()
