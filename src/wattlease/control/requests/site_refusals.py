"""Why a change to the inventory cannot be made now. Each rule yields its reasons."""

from collections.abc import Iterable, Iterator

from wattlease.control.arrays import Mask
from wattlease.control.power.agenda import Agenda
from wattlease.control.scopes import WHOLE_SITE
from wattlease.ledger.state import Ledger
from wattlease.model.lever import speed_floor
from wattlease.model.site import Site
from wattlease.model.site_diff import SiteDiff, rewired, some


def start_caps_w(ledger: Ledger, site: Site) -> dict[str, float]:
    """By type: the highest cap that an agent with an old site file and no disk could start at."""
    earlier = ledger.state.start_caps_w
    return {x.name: max(x.min_cap_w, earlier.get(x.name, 0.0)) for x in site.server_types}


def ledger_refusals(diff: SiteDiff, ledger: Ledger) -> list[str]:
    """Those that need no reading and no agenda."""
    refusals = [*_stranded(diff, ledger), *_floors_moved(diff, ledger), *_switched(diff)]
    old, new = diff.old, diff.new
    for where, title in ledger.scopes_promised().items():
        if where.hall and not where.rack:
            if where.hall not in new.halls:
                refusals.append(f"{title} is for {where.title}, which would go")
        elif where.scope in old.tree.feeds:
            if where.scope not in new.tree.feeds or rewired(old, new, where):
                refusals.append(
                    f"no server can change to or from {where.title} until {title} is over"
                )
        elif old.servers_in(where) != new.servers_in(where) or (
            where.scope and where.scope not in new.tree.rows
        ):
            refusals.append(f"no server can join or leave {where.title} until {title} is over")
    return refusals


def _stranded(diff: SiteDiff, ledger: Ledger) -> Iterator[str]:
    old, new = diff.old, diff.new
    stranded = []
    for job in ledger.state.jobs.values():
        if job.finished or (was := old.workload_named.get(job.spec.workload)) is None:
            continue
        workload = new.workload_named.get(was.name)
        if workload is None or workload.server_type != was.server_type:
            stranded.append(job.id)
        elif not job.placed and not job.spec.external:
            most = (site.most_in_a_hall.get(was.server_type, 0) for site in (old, new))
            if next(most) >= job.spec.servers > next(most):
                stranded.append(job.id)
    if stranded:
        yield f"it would strand {some(stranded)}: a job needs its workload, and a hall to fit"


def _floors_moved(diff: SiteDiff, ledger: Ledger) -> Iterator[str]:
    """An agent keeps the floor with which its job was started."""
    bound = (x for x in ledger.state.jobs.values() if x.placed and x.spec.least_speed)
    bound = (x for x in bound if x.spec.workload in diff.new.workload_named)
    if ids := [
        x.id for x in bound if speed_floor(x.spec, diff.old) != speed_floor(x.spec, diff.new)
    ]:
        yield f"it would change what the least speed of {some(ids)} needs: wait until that ends"


def _switched(diff: SiteDiff) -> Iterator[str]:
    """Control goes by the names of halls and racks, so a server's mode would follow its place."""
    if (control := diff.old.control) is None:
        return

    def mode(site: Site, name: str) -> list[bool]:
        server = site.servers[site.index_of[name]]
        return [zone.has(server.hall, server.rack) for zone in (control.told, control.counted)]

    moved = dict.fromkeys([*diff.altered["hall"], *diff.altered["rack"]])
    if names := [name for name in moved if mode(diff.old, name) != mode(diff.new, name)]:
        yield (
            f"it would move {some(names)} into or out of shadow mode: keep each in its rack, or "
            "first put the halls that it leaves and joins in one mode with `wattlease control`"
        )


class Refusals:
    def __init__(
        self, diff: SiteDiff, agenda: Agenda, ledger: Ledger, relays_down: set[str]
    ) -> None:
        self._diff, self._agenda, self._relays_down = diff, agenda, relays_down
        self._snapshot = agenda.floor_cache.snapshot
        self._ledger = ledger

    def __iter__(self) -> Iterator[str]:
        rules = (
            self._servers,
            self._events,
            self._parking,
            self._safe_caps,
            self._relays,
        )
        yield from ledger_refusals(self._diff, self._ledger)
        for rule in rules:
            yield from rule()

    def _among(self, names: Iterable[str], chosen: Mask) -> list[str]:
        return [name for name in names if chosen[self._diff.old.index_of[name]]]

    def _servers(self) -> Iterator[str]:
        diff, snapshot = self._diff, self._snapshot
        leaving = [
            *diff.removed,
            *(x for key in ("type", "hall", "host") for x in diff.altered[key]),
        ]
        if busy := self._among(dict.fromkeys(leaving), snapshot.taken):
            yield f"it would strand the jobs on {some(busy)}: drain each, and move or end its job"
        for key in ("type", "relays"):
            if live := self._among(diff.altered[key], snapshot.responsive):
                yield f"the {key} of {some(live)} cannot be changed while running: stop its agent"

    def _events(self) -> Iterator[str]:
        """A server that left the count and went on drawing would be sold as part of a drop."""
        diff, snapshot, agenda = self._diff, self._snapshot, self._agenda
        lit = ~snapshot.off & ~(snapshot.allocations.dead & ~snapshot.responsive)
        limits = *agenda.limits, *(band.limit for band in agenda.standby.bands)
        for title, scope in dict.fromkeys((x.title, x.scope) for x in limits if agenda.is_near(x)):
            inside = snapshot.inventory.within(scope)
            if on := self._among(diff.removed, lit & inside):
                yield (
                    f"{title} counts the power of {some(on)}: switch each off and "
                    "declare it dead, or wait until that is over"
                )
            if diff.altered["hall"] and scope != WHOLE_SITE:
                yield f"no server can change halls until {title} is over"

    def _parking(self) -> Iterator[str]:
        """A change begins a new term, which restarts the checkpoints that are under way."""
        agenda = self._agenda
        parking = (x.limit for x in agenda.needs if x.count and x.limit.due > agenda.now)
        for name in dict.fromkeys(x.id for x in parking if agenda.is_near(x)):
            yield f"jobs are being parked for event {name!r}, or soon: wait until its window opens"

    def _safe_caps(self) -> Iterator[str]:
        old, new, snapshot = self._diff.old, self._diff.new, self._snapshot
        least_w = start_caps_w(self._ledger, old)
        for kind in old.server_types:
            changed = new.type_named.get(kind.name, kind)
            if changed.leaseless_cap_w >= kind.leaseless_cap_w:
                continue
            staying = [
                x.name for x in new.servers if x.type == kind.name and x.name in old.index_of
            ]
            if staying and changed.leaseless_cap_w < least_w[kind.name]:
                yield (
                    f"the safe cap of {kind.name} cannot go under {least_w[kind.name]:g} W, at "
                    "which an agent with an older site file starts: set safe_cap_w to that"
                )
            elif silent := self._among(staying, snapshot.silent & ~snapshot.allocations.dead):
                yield f"{some(silent)} cannot be told of a lower safe cap while silent"
            elif busy := self._among(staying, snapshot.taken):
                # One that is cut off before it hears would run on at the old cap, uncounted.
                yield f"the safe cap of {some(busy)} cannot be lowered under a job: drain each"

    def _relays(self) -> Iterator[str]:
        old, new = self._diff.old, self._diff.new
        moved = {x.name for x in old.relays if new.relay_named.get(x.name, x) != x}
        # Only a relay that works can tell an agent that an address was wrong.
        unsure = moved | self._relays_down
        pairs = (
            (x.name, set(old.relays_of(n))) for n, x in enumerate(old.servers if moved else ())
        )
        both = (name for name, pair in pairs if pair <= unsure and pair & moved)
        if cut_off := self._among(both, self._snapshot.responsive):
            yield (
                f"both relays of {some(cut_off)} would move or be down: change one address at a "
                "time, and wait until status shows that relay up"
            )
