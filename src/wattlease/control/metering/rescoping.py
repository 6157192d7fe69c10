"""Carrying recent power and baselines over to a changed inventory."""

import numpy as np
from msgspec.structs import replace

from wattlease.control.arrays import Floats
from wattlease.control.metering.history import History, Second, Span, packed, with_site
from wattlease.control.servers.allocations import Allocations
from wattlease.ledger.records import JobRecord
from wattlease.model.site import Site

_BY_SCOPE = ("power_w", "estimated_w", "least_w", "most_w")


def rescoped(history: History, old: Allocations, site: Site) -> History:
    """Halls are renumbered, and free baselines lose what has left, lest it be sold as a drop."""
    was_at = [*(old.inventory.hall_index.get(hall) for hall in site.halls), -1]
    told = history.baseline_sync(0)
    gone_w = _gone_w(old, site) * ~np.append(history.held, history.held.any())
    rerated_w = _rerated_w(old, site, told.left)

    def moved(values: list[float]) -> list[float]:
        return [0.0 if at is None else values[at] for at in was_at] if values else []

    def second(each: Second) -> Second:
        return replace(each, **{name: moved(getattr(each, name)) for name in _BY_SCOPE})

    def spans(at: int) -> list[Span]:
        less_w, more_w = float(gone_w[at]), float(rerated_w[at])
        return [
            (end_s, span_s, power_w - less_w, demand_w + more_w)
            for end_s, span_s, power_w, demand_w in told.free[at]
        ]

    carried = History(len(site.halls))
    carried.follow(
        replace(
            told,
            seconds=[second(each) for each in history.seconds],
            free=[[] if at is None else spans(at) for at in was_at],
            doubts=[[] if at is None else told.doubts[at] for at in was_at],
            moved_w=moved(told.moved_w),
            inherited_w=moved(told.inherited_w),
            lighter_w=moved(told.lighter_w),
            counted_kw=packed(_renumbered(history.counted_w, old, site)) * bool(told.counted_kw),
            waiting=[
                (x[0], was_at.index(x[1]), x[2], x[3]) for x in told.waiting if x[1] in was_at
            ],
            left=[(job, was_at.index(hall)) for job, hall in told.left if hall in was_at],
            held=[all(told.held) if at is None else told.held[at] for at in was_at[:-1]],
            contact=told.contact and replace(told.contact, power_w=moved(told.contact.power_w)),
        )
    )
    return carried


def _renumbered(counted_w: Floats | None, old: Allocations, site: Site) -> Floats | None:
    if counted_w is None or counted_w.shape[1] != old.inventory.count:
        return None
    was_at = np.array([old.inventory.site.index_of.get(x.name, -1) for x in site.servers], int)
    return np.where(was_at < 0, 0.0, counted_w[:, was_at])


def _rerated_w(old: Allocations, site: Site, left: list[tuple[int, int]]) -> Floats:
    """By scope: how much more the same jobs are now declared to draw, which is no change in load.

    A job that has left a held hall counts there too.
    """
    inventory, was = old.inventory, old.inventory.site
    more_w = [_declared_w(site, x.name) - _declared_w(was, x.name) for x in was.workloads]
    by_hall_w = inventory.by_hall(np.array([*more_w, 0.0])[old.workload] * (old.number > 0))

    def add(to_w: Floats, job: JobRecord, left_hall: int | None = None) -> None:
        home, workload = was.index_of.get(job.servers[0]), job.spec.workload
        if home is not None and workload in inventory.workload_index:
            hall = int(inventory.hall[home])
            job_w = job.spec.servers * more_w[inventory.workload_index[workload]]
            to_w[hall if left_hall is None else left_hall] += job_w * (hall != left_hall)

    for job in old.interrupted.values():
        add(by_hall_w, job)
    by_scope_w = with_site(by_hall_w)
    for number, hall in left:
        leaver = old.ledger.state.jobs.get(number)
        if leaver and leaver.servers and not leaver.finished:  # This ledger may be behind `left`.
            add(by_scope_w, leaver, hall)
    return by_scope_w


def _declared_w(site: Site, name: str) -> float:
    if (workload := site.workload_named.get(name)) is None:
        return 0.0
    return workload.busy_w - site.type_named[workload.server_type].idle_w


def _gone_w(old: Allocations, site: Site) -> Floats:
    """By hall and for the site: the power of servers that it no longer has. They were empty."""
    inventory = old.inventory
    rest_w = np.where(old.confirmed_off, inventory.off_w, inventory.idle_w)
    hall_of = {server.name: server.hall for server in site.servers}
    left_hall = np.array([hall_of.get(x.name) != x.hall for x in inventory.site.servers])
    left_site = np.array([name not in hall_of for name in inventory.names])
    return np.append(inventory.by_hall(rest_w * left_hall), rest_w[left_site].sum())
