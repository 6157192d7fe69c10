"""The leader's message to its followers, in the format that the cluster has in use."""

import numpy as np
from msgspec import Struct

from wattlease.control.arrays import NEVER, Floats
from wattlease.control.metering.handover import RecentPower, follow, recent_power
from wattlease.control.metering.history import Contact, History, MeterTrust, Second
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.allocations import Allocations
from wattlease.ledger.loads import LOADS_FROM_FORMAT, FreeSpan

LOGGED_WITHIN_S = 10.0
"""Once a scope has been held down for this long, followers have its baseline from the log."""


class BaselineSync(Struct, frozen=True, array_like=True, tag="c.pulse"):
    """`RecentPower` as 0.4.0 has it. The fields after `contact` go unread, but for `acting`."""

    term: int
    seconds: list[Second]
    free: list[list[tuple[float, float, float, float]]]
    """Each span's end, length and power, and what its jobs were declared to draw beyond idle."""
    held: list[bool]
    meter: MeterTrust = MeterTrust()
    contact: Contact | None = None
    moved_w: list[float] = []
    withheld: list[list[tuple[float, float]]] = []
    left: list[tuple[int, int]] = []
    inherited_w: list[float] = []
    acting: list[tuple[str, int]] = []
    cap_settle_s: dict[str, float] = {}


def for_followers(
    history: History, allocations: Allocations, term: int
) -> RecentPower | BaselineSync:
    history.term = term
    if allocations.ledger.state.format >= LOADS_FROM_FORMAT:
        return recent_power(history, term, history.last_s - LOGGED_WITHIN_S)
    told = recent_power(history, term)
    # 0.4.0 takes a fall in declared draws for the fall in load, so ours is added to today's.
    shifts_w = (_declared_w(allocations) - history.load_w).tolist()
    free = [
        [(x.end_s, x.length_s, x.power_w, min(x.load_w, x.power_w) + shift_w) for x in spans]
        for spans, shift_w in zip(told.free, shifts_w, strict=True)
    ]
    return BaselineSync(
        term, told.seconds, free, told.held, told.meter, told.contact, acting=history.acting
    )


def hear_leader(history: History, told: RecentPower | BaselineSync) -> None:
    if isinstance(told, BaselineSync):
        history.acting = told.acting if told.term >= history.term else history.acting
        free = [[FreeSpan(*span[:3], load_w=NEVER) for span in spans] for spans in told.free]
        told = RecentPower(told.term, told.seconds, free, told.held, told.meter, told.contact)
    follow(history, told)


def _declared_w(allocations: Allocations) -> Floats:
    """By scope, as 0.4.0 adds it up: a job that has run and now waits counts where it last was."""
    inventory = allocations.inventory
    declared_w = np.array([*(each.busy_w for each in inventory.site.workloads), NEVER])
    busy_w = np.minimum(declared_w[allocations.workload], inventory.peak_w)
    totals_w = inventory.by_scope((busy_w - inventory.idle_w) * (allocations.number > 0))
    for job in allocations.interrupted.values():
        if (home := inventory.site.index_of.get(job.servers[0])) is not None:
            job_w = declared_w[inventory.workload_index.get(job.spec.workload, -1)]
            job_w = min(job_w, inventory.peak_w[home]) - inventory.idle_w[home]
            totals_w[[inventory.hall[home], WHOLE_SITE]] += job.spec.servers * job_w
    return totals_w
