"""Which bookings in a log a leader of this release could keep. It needs no cluster.

The judgement is the leader's own: the agenda from which status names the commitments at risk. Every
server is taken to answer, and every job to draw what its workload declares.
"""

from collections.abc import Sequence
from datetime import datetime
from typing import Literal

from msgspec import Struct

from wattlease.control.decisions import Decisions
from wattlease.control.events.alarms import why_short, why_unsure
from wattlease.control.events.reserves import claim_of
from wattlease.control.jobs.time_limits import TimeKeeper
from wattlease.control.limits import Limit
from wattlease.control.memory import Memory
from wattlease.control.metering.cap_speeds import CapSpeeds
from wattlease.control.outbox import Outbox
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.arrivals import Arrivals
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.rehearsal import once_measured
from wattlease.control.power.standby import Standby
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.estimator import Measurements
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.state import ServerTable
from wattlease.devices import settings
from wattlease.ledger.records import State
from wattlease.ledger.speeds import ThrottleSpeed
from wattlease.ledger.state import Ledger
from wattlease.model import packing
from wattlease.model.lever import TIMED_SHARE
from wattlease.model.shares import HOLD_PREFIX
from wattlease.model.site import Site
from wattlease.replication.clock import CalendarClock
from wattlease.runner.settings import job_settings
from wattlease.sizing.moment import NOW, DeclaredReports

BookingKind = Literal["event", "schedule", "fleet share", "reserve", "standing limit"]
NEVER_TRIED = (
    "a booking needs the throttle of server type {}, which a leader would not try in full, and so "
    f"could not count on. A trial needs a job whose least share is {TIMED_SHARE} or less. If that "
    "is a gang or has no CPU quota, it also needs `probe_by_slices = true` under [jobs]"
)


class BookingOutlook(Struct):
    kind: BookingKind
    id: str
    since: datetime
    """When it is first owed. Of a schedule: its first interval that is in doubt, if any is."""
    with_throttles: str | None
    """Why it could not be kept even if each throttle that gets tried works as rated, or None."""
    with_caps_alone: str | None
    """The same before any throttle has been seen to work, or if none does."""


class BookingsReview(Struct):
    at: datetime
    """When the log was read."""
    bookings: list[BookingOutlook]
    notes: list[str]


def review(state: State, at: datetime, filed: Site, has_switches: bool) -> BookingsReview:
    """`filed` gives what the log does not hold. Raises `ValueError` if the two do not fit."""
    site = packing.unpack(state.inventory.packed, filed) if state.inventory else filed
    allocations = Allocations(Inventory(site, has_switches), Ledger(state))
    allocations.check()
    clock = CalendarClock(at, NOW)
    untried = _agenda(allocations, clock)
    rated, capped = _doubts(once_measured(untried)), _doubts(untried)
    notes = _notes(untried, state)
    if never := _never_tried(allocations, filed):
        hoped, rated = rated, _doubts(once_measured(_agenda(allocations, clock, never)))
        if rated.keys() - hoped.keys():
            notes.append(NEVER_TRIED.format(", ".join(map(repr, never))))
    found: dict[tuple[BookingKind, str], list[BookingOutlook]] = {}
    for limit in (*untried.limits, *(claim.limit for claim in untried.standby.every_claim)):
        doubts = rated.get(limit.title), capped.get(limit.title)
        since = clock.calendar(limit.due) if limit.standing else state.events[limit.id].due
        outlook = BookingOutlook(*_named(limit, state), since, *doubts)
        found.setdefault((outlook.kind, outlook.id), []).append(outlook)
    worst = (min(parts, key=_gravest_first) for parts in found.values())
    bookings = sorted(worst, key=_gravest_first)
    return BookingsReview(at, bookings, notes)


def _never_tried(allocations: Allocations, filed: Site) -> list[str]:
    """The busy server types with no job on which a leader would try the throttle.

    It would try one that began under an earlier release, but that may end before the upgrade.
    """
    inventory, state = allocations.inventory, allocations.ledger.state
    jobs, devices = job_settings(filed.sections), settings.read(filed.sections).types
    busy, tried = set(), set(state.throttles)
    for number, servers in allocations.servers_of.items():
        spec = state.jobs[number].spec
        busy.add(name := inventory.site.workload_named[spec.workload].server_type)
        gang = spec.servers > 1 or bool(spec.tenants and spec.tenants.in_gang)
        has_quota = not gang and (jobs.cgroups or spec.external is not None)
        has_gpus = name in devices and bool(devices[name].gpus)
        is_deep = allocations.traits_on(servers[0]).least_share <= TIMED_SHARE
        if is_deep and (has_quota or has_gpus or jobs.probe_by_slices):
            tried.add(name)
    return sorted(busy - tried)


def _agenda(allocations: Allocations, clock: CalendarClock, useless: Sequence[str] = ()) -> Agenda:
    """That of a leader which has just taken office, and has seen no throttle work.

    The throttles of the `useless` types will never count.
    """
    inventory, ledger, decisions = allocations.inventory, allocations.ledger, Decisions(Outbox())
    state, site = ledger.state, inventory.site
    # As it is made, it notes when each time limit will end its job. It sends nothing until a tick.
    table = ServerTable(inventory, term=1, now=NOW)
    grants = Grants(inventory, table, lambda *_: None, lambda: NOW, lambda: True, NOW)
    TimeKeeper(allocations, grants, decisions, clock, NOW)
    overhead = state.loads.overhead if site.is_metered else None
    most_w, likely_w = (overhead.most_w, overhead.likely_w) if overhead else (0.0, 0.0)
    failed = dict.fromkeys(useless, ThrottleSpeed(0.0, left=1.0, samples=0))
    timed = CapSpeeds(allocations, decisions).rated_inventory.with_throttles(failed)
    measured = Measurements(timed, most_w, None, 0.0)
    reports = DeclaredReports(allocations, measured, clock.seconds(0))
    bare = reports.agenda(Arrivals(allocations, NOW).returning)
    booked = Commitments(inventory, ledger, Memory(inventory, ledger, decisions), clock, NOW)
    live = (each for each in state.reserves.values() if each.is_live(clock.calendar(NOW)))
    claims = tuple(claim_of(each, state, site, clock, NOW) for each in live)
    load_w = float(bare.floor_cache.snapshot.staying_w.sum(dtype=float)) + likely_w
    return bare.of(booked.limits).standing(Standby(claims, load_w, bands=booked.standby.bands))


def _doubts(agenda: Agenda) -> dict[str, str]:
    """By each commitment's title, since an event and a reserve may have the same id."""
    rooms = *agenda.rooms, *agenda.band_rooms
    short = {room.claim.limit.title: why for room in rooms if (why := why_short(room))}
    late = (slot for slot in reversed(agenda.slots_by_due) if not slot.holds)
    return short | {slot.need.limit.title: why_unsure(slot) for slot in late}


def _named(limit: Limit, state: State) -> tuple[BookingKind, str]:
    if limit.standing:
        return "standing limit" if limit.moving else "reserve", limit.id
    if schedule := state.events[limit.id].schedule:
        return "schedule", schedule
    return "fleet share" if limit.id.startswith(HOLD_PREFIX) else "event", limit.id


def _gravest_first(outlook: BookingOutlook) -> tuple[bool, bool, datetime]:
    return not outlook.with_throttles, not outlook.with_caps_alone, outlook.since


def _notes(agenda: Agenda, state: State) -> list[str]:
    begun = (x for x in agenda.limits if x.due - agenda.lead_s <= NOW)
    armed = (x.limit for x in agenda.standby.every_claim if x.limit.due <= NOW)
    notes = [
        f"{title} is in force, and cannot be relied on while the daemons are being upgraded"
        for title in dict.fromkeys(limit.title for limit in (*begun, *armed))
    ]
    if agenda.floor_cache.snapshot.inventory.site_metered and state.loads.overhead is None:
        notes.append("the log lacks the load beyond the servers, so that is left out")
    return notes
