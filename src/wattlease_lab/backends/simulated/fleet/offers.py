"""The two excuses for a fleet that refuses its own offer inside the fault budget."""

from collections.abc import Iterator

from wattlease_lab.backends.simulated.fleet.plan import FleetPlan
from wattlease_lab.backends.simulated.fleet.upsets import NOTICED_S
from wattlease_lab.backends.simulated.offers import BASELINE_SLACK
from wattlease_lab.checks.findings import offer_id
from wattlease_lab.checks.outages import Span
from wattlease_lab.checks.windows import exchanges
from wattlease_lab.record import DrillRecord


def overtaken(plan: FleetPlan, record: DrillRecord) -> Iterator[str]:
    """The ids of events whose offer lost a site, or some of its baseline, before it was answered.

    An offer allows for a site that falls silent, but not for one that answers and takes no share.
    It may then shrink by no more than the span from that site's idle power to its peak.
    """
    events = {each.sent.id: each for each in exchanges(record.history)}
    for name, first in events.items():
        if taken := events.get(offer_id(name)):
            talks = first.sent.t_s, taken.answer.t_s
            lost_w = sum(
                kind.count * (kind.peak_w - kind.idle_w)
                for site in range(len(plan.scenario.sites))
                if _overlaps(talks, _upsets(plan, site))
                for kind in plan.scenario.sites[site].template.server_types
            )
            shrunk_mw = (first.answer.feasible_mw or 0.0) - (taken.answer.feasible_mw or 0.0)
            # An offer is a floor, so from a baseline that has fallen the same drop is deeper.
            fell_mw = first.answer.baseline_mw - taken.answer.baseline_mw
            slack_mw = BASELINE_SLACK * first.answer.baseline_mw
            same_floor = fell_mw > slack_mw and shrunk_mw <= fell_mw + slack_mw
            if same_floor or (lost_w and shrunk_mw * 1e6 <= lost_w):
                yield name


def _overlaps(talks: Span, spans: Iterator[Span]) -> bool:
    return any(from_s <= talks[1] and talks[0] <= until_s for from_s, until_s in spans)


def _upsets(plan: FleetPlan, site: int) -> Iterator[Span]:
    """When a site may stop taking shares, though it still answers."""
    for mishap in (each for each in plan.mishaps if each.site == site):
        if mishap.kind == "restore":
            yield mishap.at_s + mishap.for_s, mishap.at_s + mishap.for_s
        elif mishap.kind in ("withdraw", "leave", "force_out", "step"):
            yield mishap.at_s, mishap.at_s + NOTICED_S * (mishap.kind == "step")
