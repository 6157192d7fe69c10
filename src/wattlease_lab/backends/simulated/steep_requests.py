"""The one fall past the minute's limit that no controller could avoid.

An urgent request is shed for before it is answered. Past the fault budget, a fault can begin while
it waits, and get it refused. If it was steep, the drop that it asked for is excused, as that of an
accepted one is. Nothing more is: no cover, and no fall of a gentle request. A fault that began
before the request excuses nothing, since the leader calls the roll first.
"""

from msgspec.structs import replace

from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.checks import minute_ramp
from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.checks.windows import Exchange, exchanges
from wattlease_lab.record import DrillRecord, FaultLine


def set_apart(
    findings: list[Finding], record: DrillRecord, terms: CheckTerms, plan: SimPlan
) -> list[Finding]:
    """The same findings, but a broken minute ramp gets another rule if it has only that cause."""
    ramp = terms.minute_ramp
    if ramp is None or plan.standard != "wild" or all(x.rule != "minute ramp" for x in findings):
        return findings
    overtaken = (event for event in exchanges(record.history) if _was_overtaken(event, record))
    asked = {**ramp.amended, **{x.sent.id: [minute_ramp.asked_fall(x)] for x in overtaken}}
    if any(minute_ramp.check(record, replace(terms, minute_ramp=replace(ramp, amended=asked)))):
        return findings
    return [Finding("steep request", x.message) if x.rule == "minute ramp" else x for x in findings]


def _was_overtaken(event: Exchange, record: DrillRecord) -> bool:
    begun = (x for x in record.history if isinstance(x, FaultLine) and x.phase == "begin")
    struck = any(event.sent.t_s <= x.t_s <= event.answer.t_s for x in begun)
    return struck and not event.accepted and not event.answer.feasible_mw
