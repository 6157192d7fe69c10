"""The one excuse for a fleet that refuses its own offer inside the fault budget."""

from collections.abc import Iterator

from wattlease_lab.backends.simulated.fleet.plan import FleetPlan
from wattlease_lab.backends.simulated.fleet.upsets import NOTICED_S
from wattlease_lab.checks.findings import offer_id
from wattlease_lab.checks.outages import Span
from wattlease_lab.checks.windows import exchanges
from wattlease_lab.record import DrillRecord, FaultLine


def overtaken(plan: FleetPlan, record: DrillRecord) -> Iterator[str]:
    """The ids of events whose offer counted on a site that was lost before the offer was answered.

    A site that has not answered must be counted at its peak, so that refusal is the right one.
    """
    events = {each.sent.id: each for each in exchanges(record.history)}
    for name, first in events.items():
        if (taken := events.get(offer_id(name))) and any(
            from_s <= taken.answer.t_s and first.sent.t_s <= until_s
            for from_s, until_s in _losing_a_site(plan, record)
        ):
            yield name


def _losing_a_site(plan: FleetPlan, record: DrillRecord) -> Iterator[Span]:
    """When a site that was in reach may go out of it. A bad link can do that at any moment."""
    for fault in record.lines(FaultLine):
        if fault.phase == "begin" and fault.target in ("link", "controller"):
            yield fault.t_s, fault.t_s
    for mishap in (each for each in plan.mishaps if each.site is not None):
        end_s = mishap.at_s + mishap.for_s
        spans = {"weather": (mishap.at_s, end_s), "restore": (end_s, end_s)}
        yield spans.get(
            mishap.kind, (mishap.at_s, mishap.at_s + NOTICED_S * (mishap.kind == "step"))
        )
