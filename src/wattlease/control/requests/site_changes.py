"""Reading the inventory, and judging a change to it."""

from collections.abc import Callable

from wattlease.control.leader import Leader
from wattlease.control.power import gate
from wattlease.control.power.changed_fleet import schedule_for
from wattlease.control.power.floors import watts
from wattlease.control.power.schedule import Schedule
from wattlease.control.requests.site_refusals import Refusals, start_caps_w
from wattlease.ledger.entries import InventoryChanged
from wattlease.ledger.state import Ledger
from wattlease.model import api, packing, site_rules
from wattlease.model.api import ProblemError
from wattlease.model.site import Site
from wattlease.model.site_changes import MAX_PACKED_BYTES, SitePlan, SiteRevision, fixed_settings
from wattlease.model.site_diff import SiteDiff
from wattlease.model.timing import LeaseTime

MOST_SUMMARY = 500


def change_site(
    request: api.GetSite | api.ApplySite, leader: Leader, now: LeaseTime
) -> tuple[InventoryChanged | None, Callable[[], object]]:
    """What the request adds to the log, and how to make its answer after that."""
    allocations = leader.recent(now).allocations
    ledger, site = allocations.ledger, allocations.inventory.site
    if isinstance(request, api.GetSite):
        return None, lambda: ledger.state.inventory or SiteRevision(0, packing.pack(site))
    diff, revision = SiteDiff(site, _read(request.packed, site)), ledger.revision
    refusals = [
        f"{key} cannot be changed while running: restart the daemons with this file first"
        for key, fingerprint in fixed_settings(site).items()
        if request.fixed.get(key) != fingerprint
    ]
    if diff.lines:
        _require_revision(request.revision, ledger)
        refusals += _refusals(diff, leader, now)
    if request.dry_run or refusals or not diff.lines:
        return None, lambda: SitePlan(revision, diff.lines, refusals, applied=False)
    _require_calm(leader, now)

    def answer() -> SitePlan:
        if ledger.revision == revision:
            raise ProblemError("unavailable", "a job or an event came first")
        return SitePlan(ledger.revision, diff.lines, [], applied=True)

    summary = "; ".join(diff.lines)[:MOST_SUMMARY]
    change = InventoryChanged(revision + 1, request.packed, start_caps_w(ledger, site), summary)
    return change, answer


def _read(packed: bytes, rest: Site) -> Site:
    if len(packed) > MAX_PACKED_BYTES:
        raise ProblemError(
            "over_limit", f"an inventory packs into {MAX_PACKED_BYTES} bytes at most"
        )
    try:
        site_rules.check_unread(site := packing.unpack(packed, rest))
    except ValueError as error:
        raise ProblemError("invalid", str(error)) from None
    return site


def _require_revision(revision: int, ledger: Ledger) -> None:
    if revision != ledger.revision:
        last = ledger.state.inventory
        by = f", by {last.changed_by}" if last and last.changed_by else ""
        raise ProblemError(
            "conflict", f"the site is at revision {ledger.revision}{by}, and not at {revision}"
        )


def _refusals(diff: SiteDiff, leader: Leader, now: LeaseTime) -> list[str]:
    if not leader.settled:
        raise ProblemError("unavailable", "the leader is still hearing from the servers")
    present = leader.schedules.current(leader.look(now))
    if (refusals := list(Refusals(diff, present))) or not present.limits:
        return refusals
    return _broken(present, schedule_for(diff.new, present, leader.fleet, leader.clock))


def _broken(present: Schedule, changed: Schedule) -> list[str]:
    if (limit := gate.objection(present, changed)) is None:
        return []
    floor = changed.floor_cache.floor(limit.scope, changed.is_near(limit))
    return [
        f"it would break event {limit.id!r}: its target is {watts(limit.target_w)}, and caps "
        f"and pauses would then be sure only of {watts(floor.power_w)}"
    ]


def _require_calm(leader: Leader, now: LeaseTime) -> None:
    """The new term must not use up the time that an event has kept for a failover."""
    if leader.events.awaiting_servers or any(now < x.due for x in leader.commitments.begun(now)):
        raise ProblemError("unavailable", "an event is being answered, or load shed for it")
