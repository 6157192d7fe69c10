"""Jobs that the agenda must count though the ledger has them on no server."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache, lru_cache
from itertools import groupby, islice, takewhile

import numpy as np
from msgspec.structs import replace

from wattlease.control.arrays import NEVER, Floats, Ints, Mask
from wattlease.control.power.load import Arrival
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.memory import GRANTED_S
from wattlease.model.api import ExternalPause, ReserveStart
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
        self._granted = deque(inherited)
        self._granted_in: tuple[SiteSnapshot, Ints] | None = None
        """The view of the last grant, and its tenants."""
        self.version = self.placements = 0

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
        self.placements += 1
        self.version += 1

    def applied(self, job: int) -> None:
        self.version += self._placing.pop(job, None) is not None

    def granted(self, request: ReserveStart, snapshot: SiteSnapshot) -> None:
        while self._granted and self._granted[0].at + GRANTED_S <= snapshot.now:
            self._granted.popleft()
        if self._granted_in is None or self._granted_in[0] is not snapshot:
            self._granted_in = snapshot, _tenants(snapshot)
        self._granted.append(Granted(request, snapshot.now, self._granted_in[1]))
        self.version += 1

    def has_grants(self, now: LeaseTime) -> bool:
        return bool(self._granted) and now < self._granted[-1].at + GRANTED_S

    def inherited(self, now: LeaseTime) -> list[Granted]:
        """The starts that an earlier leader granted, and that may be yet to show."""
        earlier = takewhile(lambda x: x.tenants is None, self._granted)
        return [x for x in earlier if now < x.at + GRANTED_S]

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
        newest_first = [x for x in reversed(self._granted) if snapshot.now < x.at + GRANTED_S]
        for (_, scheduler), group in groupby(
            newest_first, lambda x: (id(x.tenants), x.request.scheduler)
        ):
            grants = list(group)
            before = tenants if grants[0].tenants is None else grants[0].tenants
            own = snapshot.inventory.scheduled_by(scheduler)
            new, seen = np.flatnonzero(unclaimed & own & (tenants != before)), 0
            for request in (each.request for each in grants):
                if request.starts_nothing:
                    requests.append(request)
                    continue
                if (left := min(seen + request.servers - len(new), request.servers)) > 0:
                    requests.append(replace(request, servers=left, shares=False))
                seen += request.servers
            unclaimed[new[:seen]] = False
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


class _Places:
    """A scope's servers, in the orders in which starts would do most harm. Each is given once."""

    def __init__(self, snapshot: SiteSnapshot, scope: int) -> None:
        self._snapshot = snapshot
        self.unused = snapshot.inventory.within(scope).copy()
        self._joined = np.zeros(snapshot.units.count, bool)
        self.free, self.hosts, self.busy = map(cache, (self._free, self._hosts, self._busy))

    def _free(self, scheduler: SchedulerName | None, kind: int) -> Iterator[int]:
        """A start names its hungriest type of server. Once those are full, it takes others."""
        inventory = self._snapshot.inventory
        at = np.flatnonzero(
            self.unused & inventory.scheduled_by(scheduler) & ~self._snapshot.has_job
        )
        return self._in_turn(at[np.argsort(inventory.type[at] != kind, kind="stable")])

    def _hosts(self, scheduler: SchedulerName | None, kind: int) -> Iterator[int]:
        """The widest gangs first. One host is enough to spoil its whole unit."""
        units, allocations = self._snapshot.units, self._snapshot.allocations
        heads = units.parts.heads
        heads = heads[(self._fits(scheduler, kind) & (allocations.least_share < 1))[heads]]
        heads = heads[np.argsort(-units.size[units.row[heads]], kind="stable")]
        for head, row in zip(heads.tolist(), units.row[heads].tolist(), strict=True):
            if self.unused[head] and not self._joined[row]:
                self.unused[head], self._joined[row] = False, True
                yield head
        yield from self._in_turn(heads)

    def _busy(self, scheduler: SchedulerName | None, kind: int) -> Iterator[int]:
        """Those whose jobs were to end first."""
        at = np.flatnonzero(self._fits(scheduler, kind) & self._snapshot.has_job)
        return self._in_turn(at[np.argsort(self._snapshot.ends_at[at], kind="stable")])

    def _fits(self, scheduler: SchedulerName | None, kind: int) -> Mask:
        inventory = self._snapshot.inventory
        fits: Mask = self.unused & inventory.scheduled_by(scheduler) & (inventory.type == kind)
        return fits

    def _in_turn(self, servers: Ints) -> Iterator[int]:
        unused = self.unused.data
        for server in servers.tolist():
            if unused[server]:
                unused[server] = False
                yield server


def _at_worst(requests: list[ReserveStart], snapshot: SiteSnapshot, scope: int) -> list[Arrival]:
    """They may land anywhere: inside the scope, and if they share, beside the largest gangs."""
    inventory, places, arrivals = snapshot.inventory, _Places(snapshot, scope), []
    index_of, since = inventory.site.index_of, snapshot.now + GRANTED_S
    tenants: dict[tuple[SchedulerName | None, str], float] = defaultdict(float)
    for request in sorted(requests, key=_harm, reverse=True):
        spec = _spec(request.workload, request.pause, request.full_speed, request.least_speed)
        end, count = ends_at(request.time_limit_s, since), request.servers
        if request.names and (named := {index_of[x] for x in request.names if x in index_of}):
            places.unused[list(named)] &= request.running
            arrivals.append(Arrival(spec, sorted(named), end, running=request.running))
            continue
        kind = inventory.type_index[inventory.site.workload_named[request.workload].server_type]
        if free := list(islice(places.free(request.scheduler, kind), count)):
            arrivals.append(Arrival(spec, free, end))
        if request.shares and request.server_share and not request.least_speed:
            tenants[request.scheduler, request.workload] += count * request.server_share
        elif request.shares:
            hosts = list(islice(places.hosts(request.scheduler, kind), count))
            # On a full site it takes busy servers, and outlasts the jobs that were to end there.
            lacking = count - sum(inventory.type[server] == kind for server in free)
            busy = list(islice(places.busy(request.scheduler, kind), lacking))
            arrivals += (Arrival(spec, servers, end) for servers in (hosts, busy) if servers)
    return [*arrivals, *_thinly_spread(tenants, snapshot, scope)]


def _harm(request: ReserveStart) -> tuple[float, ...]:
    """Servers may run out, and a milder start may never come. Named ones keep their own."""
    speed = request.full_speed, request.least_speed or 0.0, request.pause == "never"
    return bool(request.names), request.time_limit_s or NEVER, *speed


@lru_cache(maxsize=1024)
def _spec(
    workload: str, pause: ExternalPause, full_speed: bool, least_speed: float | None
) -> JobSpec:
    """Like starts share one, so that a load works out their traits once."""
    spec = JobSpec(workload, pause=pause, external="granted")
    return replace(spec, full_speed=full_speed, least_speed=least_speed)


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
