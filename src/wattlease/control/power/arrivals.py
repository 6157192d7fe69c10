"""Jobs that the agenda must count though the ledger has them on no server."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache

import numpy as np
from msgspec.structs import replace

from wattlease.control.arrays import NEVER, Floats, Ints, Mask
from wattlease.control.power.load import Arrival
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.memory import GRANTED_S
from wattlease.model.api import ReserveStart
from wattlease.model.jobs import JobSpec
from wattlease.model.schedulers import SchedulerName
from wattlease.model.shares import QUOTE_LIFE_S
from wattlease.model.timing import LONG_AGO, LeaseTime

OFFER_LIFE_S = 2.0
"""No start that an offer did not count is logged within this of it."""


@dataclass(frozen=True)
class Granted:
    request: ReserveStart
    at: LeaseTime
    tenants: Ints | None = None
    """What each server ran then. None if an earlier leader granted it."""


def _tenants(snapshot: SiteSnapshot) -> Ints:
    """A job's number, 0 for load of no known job, or -1."""
    return np.where(snapshot.has_job, snapshot.allocations.number, -1)


def ends_at(time_limit_s: float | None, now: LeaseTime) -> LeaseTime:
    return NEVER if time_limit_s is None else now + time_limit_s


class Arrivals:
    def __init__(
        self, allocations: Allocations, now: LeaseTime, inherited: Iterable[Granted] = ()
    ) -> None:
        self._offered_at = now
        self._announced_at: dict[int, LeaseTime] = {}
        in_a_fleet = allocations.ledger.state.fleet.names is not None
        self._quoted_until = now + QUOTE_LIFE_S if in_a_fleet else LONG_AGO
        """An earlier leader may have quoted just now."""
        self._waits_until: dict[int, LeaseTime] = {}
        """By announced job: when the last quote to a fleet that did not count it lapses."""
        self.announced: list[Arrival] = []
        """Starts that wait only for earlier offers to be taken or left."""
        self._allocations = allocations
        self._placing: dict[int, Arrival] = {}
        self._granted = list(inherited)
        self.version = 0

    @property
    def placing(self) -> bool:
        return bool(self._placing)

    def offered(self, now: LeaseTime) -> None:
        self._offered_at = now

    def quoted(self, until: LeaseTime) -> None:
        """A quote to a fleet stands for longer than an offer."""
        self._quoted_until = until

    def has_offered(self, now: LeaseTime) -> bool:
        """Whether some offer still stands."""
        return now < self._offered_at + OFFER_LIFE_S

    def is_outwaited(self, since: Floats, now: LeaseTime) -> Mask:
        """Whether all that was offered or quoted before each of these times has lapsed."""
        quoted_until = np.minimum(since + QUOTE_LIFE_S, self._quoted_until)
        return np.maximum(since + OFFER_LIFE_S, quoted_until) <= now

    def announce(self, starts: dict[int, Arrival], now: LeaseTime) -> set[int]:
        """Of these jobs, those that can start without undoing an offer that has just been made."""
        since = self._announced_at = {job: self._announced_at.get(job, now) for job in starts}
        ready = {job for job in starts if min(since[job], self._offered_at) + OFFER_LIFE_S <= now}
        self._waits_until = {job: self._waits_until.get(job, self._quoted_until) for job in starts}
        ready = {job for job in ready if self._waits_until[job] <= now}
        announced = [arrival for job, arrival in starts.items() if job not in ready]
        self.version += [x.servers for x in announced] != [x.servers for x in self.announced]
        self.announced = announced
        return ready

    def appended(self, job: int, arrival: Arrival) -> None:
        """A placement counts from the moment that it is in the log, committed or not."""
        self._placing[job] = arrival
        self.version += 1

    def applied(self, job: int) -> None:
        self._placing.pop(job, None)
        self.version += 1

    def granted(self, request: ReserveStart, snapshot: SiteSnapshot) -> None:
        now = snapshot.now
        self._granted = [each for each in self._granted if now < each.at + GRANTED_S]
        self._granted.append(Granted(request, now, _tenants(snapshot)))
        self.version += 1

    def has_grants(self, now: LeaseTime) -> bool:
        return bool(self._granted) and now < self._granted[-1].at + GRANTED_S

    def inherited(self, now: LeaseTime) -> list[Granted]:
        """The starts that an earlier leader granted, and that may be yet to show."""
        return [x for x in self._granted if x.tenants is None and now < x.at + GRANTED_S]

    def placing_in(self, snapshot: SiteSnapshot) -> list[Arrival]:
        """Our own placements that it does not yet show."""
        head = snapshot.units.head
        return [each for each in self._placing.values() if head[each.servers[0]] < 0]

    def let_in(
        self, snapshot: SiteSnapshot, *more: ReserveStart
    ) -> Callable[[int], Sequence[Arrival]]:
        """For each scope: placements on their way, and other schedulers' starts at their worst."""
        placing = self.placing_in(snapshot)
        requests = [x.request for x in self._granted if snapshot.now < x.at + GRANTED_S]
        return cache(lambda scope: [*placing, *_at_worst([*requests, *more], snapshot, scope)])

    def unseen(self, snapshot: SiteSnapshot) -> Callable[[int], Sequence[Arrival]]:
        """As `let_in`, but a server that has got new load since a grant is taken to be its job's.

        That is a guess, since short jobs start with no grant, and one that shares shows nothing.
        """
        tenants, requests = _tenants(snapshot), []
        unclaimed = tenants >= 0
        for each in reversed([x for x in self._granted if snapshot.now < x.at + GRANTED_S]):
            if each.request.starts_nothing:
                requests.append(each.request)
                continue
            before = tenants if each.tenants is None else each.tenants
            own = snapshot.inventory.scheduled_by(each.request.scheduler)
            seen = np.flatnonzero(unclaimed & own & (tenants != before))[: each.request.servers]
            unclaimed[seen] = False
            if left := each.request.servers - len(seen):
                requests.append(replace(each.request, servers=left, shares=False))
        placing = self.placing_in(snapshot)
        return cache(lambda scope: [*placing, *_at_worst(requests, snapshot, scope)])

    def returning(self) -> list[Arrival]:
        """The waiting jobs that have run before, each where it last was."""
        site, taken = self._allocations.inventory.site, set[int]()
        arrivals = []
        for job in self._allocations.interrupted.values():
            servers = [site.index_of.get(name, -1) for name in job.servers]
            known = min(servers) >= 0 and job.spec.workload in site.workload_named
            if known and taken.isdisjoint(servers):
                taken.update(servers)
                arrivals.append(Arrival(job.spec, servers))
        return arrivals


def _at_worst(requests: list[ReserveStart], snapshot: SiteSnapshot, scope: int) -> list[Arrival]:
    """They may land anywhere: inside the scope, and if they share, beside the largest gangs."""
    inventory, units, allocations = snapshot.inventory, snapshot.units, snapshot.allocations
    unused, arrivals = inventory.within(scope).copy(), []
    tenants: dict[tuple[SchedulerName | None, str], float] = defaultdict(float)
    joined = np.zeros(len(units.size), bool)
    for request in requests:
        kind = inventory.site.workload_named[request.workload].server_type
        own = unused & inventory.scheduled_by(request.scheduler)
        fits = own & (inventory.type == inventory.type_index[kind])
        speed = {"full_speed": request.full_speed, "least_speed": request.least_speed}
        spec = replace(JobSpec(request.workload, pause=request.pause, external="granted"), **speed)
        end = ends_at(request.time_limit_s, snapshot.now + GRANTED_S)
        index_of = inventory.site.index_of
        if named := sorted({index_of[name] for name in request.names if name in index_of}):
            unused[named] &= request.running
            arrivals.append(Arrival(spec, named, end, running=request.running))
            continue
        # It names the hungriest type that it may get. Once those are full, it takes others.
        free = own & ~snapshot.has_job
        free_ones = np.append(np.flatnonzero(free & fits), np.flatnonzero(free & ~fits))
        places = [free_ones[: request.servers]]
        if request.shares and request.server_share and not request.least_speed:
            tenants[request.scheduler, request.workload] += request.servers * request.server_share
        elif request.shares:
            hosts = np.flatnonzero((fits & (allocations.least_share < 1))[units.parts.heads])
            hosts = hosts[_widest(units.of_part[hosts], units.size, joined)[: request.servers]]
            joined[units.of_part[hosts]] = True
            places.append(units.parts.heads[hosts])
            # On a full site it takes busy servers, and outlasts the jobs that were to end there.
            fits[units.parts.heads[hosts]] = False
            busy = np.flatnonzero(fits & snapshot.has_job)
            soonest = busy[np.argsort(snapshot.ends_at[busy], kind="stable")]
            places.append(soonest[: request.servers - int(fits[places[0]].sum())])
        for servers in places:
            if len(servers):
                unused[servers] = False
                arrivals.append(Arrival(spec, servers.tolist(), end))
    return [*arrivals, *_thinly_spread(tenants, snapshot, scope)]


def _widest(unit_of: Ints, sizes: Floats, joined: Mask) -> Ints:
    """Orders hosts by the harm of joining them. One host is enough to spoil its whole unit."""
    fresh = np.zeros(len(unit_of), bool)
    fresh[np.unique(unit_of, return_index=True)[1]] = True
    order: Ints = np.lexsort((-sizes[unit_of], ~fresh | joined[unit_of]))
    return order


def _thinly_spread(
    tenants: dict[tuple[SchedulerName | None, str], float], snapshot: SiteSnapshot, scope: int
) -> Iterator[Arrival]:
    """`tenants` are in servers' worth, by scheduler and workload.

    They cost most if every throttled server gets a little, as a cap holds one that gets much.
    """
    inventory, draws = snapshot.inventory, snapshot.draws
    for (scheduler, workload), servers in tenants.items():
        kind = inventory.type_index[inventory.site.workload_named[workload].server_type]
        gives = draws.running_w(draws.floor_w) < draws.running_w(inventory.min_cap_w) - 1
        gives &= inventory.within(scope) & inventory.scheduled_by(scheduler)
        alike = gives & (inventory.type == kind)
        if len(hosts := np.flatnonzero(alike if alike.any() else gives)):
            yield Arrival(JobSpec(workload), hosts.tolist(), share=servers / len(hosts))
