"""A mandatory order is never refused. What would have been its refusal's offer is its promise.

Below that the site gives all that it can without breaking a promise that it has already made.
"""

from dataclasses import replace
from datetime import timedelta

from wattlease.control.limits import Limit
from wattlease.control.power import gate
from wattlease.control.power.admission import harm
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.bands import ORDERED_FOR_S, Band
from wattlease.control.power.depths import least_warning_s
from wattlease.control.power.floor_cache import most_w
from wattlease.control.power.slots import SAME_S
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import EventRecord
from wattlease.model.spoken import watts

LEAST_W = 1.0
"""A drop may be larger than the load. A level must still be above zero, for ratios to it."""
SPARED_FOR_S = ORDERED_FOR_S + 30.0
"""Further than the agenda looks, so that a limit is eased before it shows a promise as at risk."""


def promise_firm_part(event: EventRecord, snapshot: SiteSnapshot) -> None:
    """Turn a refusal into an acceptance of the drop that it had on offer.

    With none on offer, the target is the most that the scope can draw, which promises nothing.
    """
    request, ended_w = event.request, event.fallen_w or 0.0
    counted_w = ended_w if request.drop_mw else 0.0  # `owed_w` takes this off a target again.
    ordered_w = max(request.target_w(event.baseline_w) - event.stacked_w - counted_w, LEAST_W)
    firm_w = most_w(snapshot, snapshot.inventory.scope_of(request))
    if event.feasible_w:
        firm_w = event.baseline_w - ended_w - event.stacked_w - event.feasible_w
    event.target_w = max(firm_w, ordered_w) + counted_w
    event.ordered_w, event.pursued_w = ordered_w, event.pursued_w or ordered_w


def spare_other_promises(event: EventRecord, limit: Limit, agenda: Agenda) -> None:
    """Pursue the order only as far as the gate lets the site go. `limit` is its firm part."""

    def objection(level_w: float) -> Limit | None:
        return gate.objection(
            with_firm_part, agenda.of([*agenda.limits, replace(limit, ordered_w=level_w)])
        )

    with_firm_part = agenda.of([*agenda.limits, replace(limit, ordered_w=None)])
    claims = agenda.standby.claims
    if claims and (any(x.is_near(agenda.now) for x in claims) or objection(limit.lowest_w)):
        limit = _unhurried(event, limit, agenda)
    if other := objection(limit.lowest_w):
        level_w = gate.lowest_harmless_w(objection, limit.lowest_w, limit.target_w)
        event.pursued_w, how_far = level_w, f"it is taken no lower than {watts(level_w)}"
        if not replace(limit, ordered_w=level_w).lowers:
            how_far = "nothing is shed for it"
        held_back = f"{how_far}, since {harm(other, '')}"
        event.reason = f"{event.reason}; {held_back}"


def harmless_under_floor_w(band: Band, agenda: Agenda) -> float:
    """The same for a standing limit: how far under its floor a mandatory limit may be pursued.

    This is asked again each second, so only promises that are near need to be spared.
    """

    def taken_to(level_w: float | None) -> Agenda:
        taken = replace(band, ordered_w=level_w, ordered_for_s=SPARED_FOR_S)
        bands = (taken if x.id == band.id else x for x in agenda.standby.bands)
        return agenda.standing(agenda.standby._replace(bands=tuple(bands)))

    def objection(level_w: float) -> Limit | None:
        return gate.objection(at_floor, taken_to(level_w))

    at_floor = taken_to(None)
    return gate.lowest_harmless_w(objection, 0.0, band.floor_w) if objection(0.0) else 0.0


def _unhurried(event: EventRecord, limit: Limit, agenda: Agenda) -> Limit:
    """With time for caps to settle. A quicker fall may pause every job, and leave no reserve."""
    warning_s = least_warning_s(agenda.floor_cache.snapshot.inventory) + SAME_S
    event.pursued_by = (event.asked_at or event.start) + timedelta(seconds=warning_s)
    return replace(limit, ordered_due=agenda.now + warning_s)
