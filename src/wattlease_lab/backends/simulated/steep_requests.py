"""Falls past the minute's limit that a steep request causes beyond its own drop.

The manual names each kind. A sweep counts them as misses, and no drill is allowed any.

- An event is over-delivered, since its target comes first and its cover comes in whole jobs. Only
  one job is excused for each kind of cover that the site needs, or a leader that shed far too much
  would excuse itself. A gentle event's own drop is never excused.
- Past the fault budget, a fault begins while a request waits for its answer, and gets it refused.
  One that began before the request excuses nothing, since the leader calls the roll first.
"""

from collections.abc import Iterator
from math import inf

from msgspec.structs import replace

from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.checks import minute_ramp
from wattlease_lab.checks.findings import AskedFall, CheckTerms, Finding
from wattlease_lab.checks.windows import BASELINE_S, Exchange, exchanges
from wattlease_lab.promised import SILENT_SHARE
from wattlease_lab.record import DrillRecord, FaultLine, MeterTrace
from wattlease_lab.scenario.schema import Scenario


def set_apart(
    findings: list[Finding], record: DrillRecord, terms: CheckTerms, plan: SimPlan
) -> list[Finding]:
    """The same findings, but a broken minute ramp gets another rule if it has only those causes."""
    ramp = terms.minute_ramp
    if ramp is None or all(each.rule != "minute ramp" for each in findings):
        return findings
    given, events = {}, exchanges(record.history)
    wild, cover_mw = plan.standard == "wild", _cover_mw(plan.scenario)
    for event in events:
        asked = ramp.amended.get(event.sent.id, [])
        if wild and _was_overtaken(event, record):
            asked = [minute_ramp.asked_fall(event)]
        steep = [
            x
            for x in asked
            if minute_ramp.is_steep(_as_held(x, event, record.meter, cover_mw), ramp.mw_per_min)
        ]
        given[event.sent.id] = [
            fall
            if minute_ramp.is_steep(own, ramp.mw_per_min)
            else replace(fall, drop_mw=max(fall.drop_mw - own.drop_mw, 0.0))
            for own, fall in zip(
                steep, _as_given(steep, event, record.meter, cover_mw), strict=True
            )
        ]
    if any(minute_ramp.check(record, replace(terms, minute_ramp=replace(ramp, amended=given)))):
        return findings
    return [Finding("steep request", x.message) if x.rule == "minute ramp" else x for x in findings]


def _was_overtaken(event: Exchange, record: DrillRecord) -> bool:
    begun = (x for x in record.history if isinstance(x, FaultLine) and x.phase == "begin")
    struck = any(event.sent.t_s <= x.t_s <= event.answer.t_s for x in begun)
    return struck and not event.accepted and not event.answer.feasible_mw


def _cover_mw(scenario: Scenario) -> float:
    """The largest job's true draw above idle: once, or once for each kind of cover."""
    idle_w, physics = {kind.name: kind.idle_w for kind in scenario.server_types}, scenario.physics
    each_w = {
        x.name: (x.true_busy_w or x.busy_w) - idle_w[x.server_type] for x in scenario.workloads
    }
    largest_w = max((job.nodes * each_w[job.workload] for job in scenario.jobs), default=0.0)
    needs = (
        physics.cap_fail_rate + physics.cap_stuck_share > 0,
        scenario.servers * SILENT_SHARE >= 1,
        any(job.stops_by == "default" for job in scenario.jobs),
    )
    return max(sum(needs), 1) * largest_w / 1e6


def _before_mw(fall: AskedFall, event: Exchange, meter: MeterTrace) -> float:
    before = meter.between(fall.sent_s - BASELINE_S, fall.sent_s)
    return float(before.power_w(event.sent.part).mean()) / 1e6


def _as_held(fall: AskedFall, event: Exchange, meter: MeterTrace, cover_mw: float) -> AskedFall:
    """Down to the mean of its window, if that is under its target."""
    if not len(window := meter.between(fall.due_s, event.end_s)):
        return fall
    held_mw = float(window.power_w(event.sent.part).mean()) / 1e6
    given_mw = min(_before_mw(fall, event, meter) - held_mw, fall.drop_mw + cover_mw)
    return replace(fall, drop_mw=max(fall.drop_mw, given_mw))


def _as_given(
    steep: list[AskedFall], event: Exchange, meter: MeterTrace, cover_mw: float
) -> Iterator[AskedFall]:
    """Each steep fall, down to the lowest that its scope came by the end of its window."""
    for fall in steep:
        until_s = max(event.end_s, fall.due_s) if event.accepted else fall.due_s
        during_w = meter.between(fall.sent_s, until_s).power_w(event.sent.part)
        given_mw = _before_mw(fall, event, meter) - float(during_w.min(initial=inf)) / 1e6
        given_mw = min(given_mw, fall.drop_mw + cover_mw)
        yield replace(fall, drop_mw=max(given_mw, fall.drop_mw * event.accepted), settled_s=until_s)
