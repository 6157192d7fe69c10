"""The moves, parks and sleeps that no promise needs, but whose watts are worth their time."""

from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.jobs.capacity import Capacity
from wattlease.control.jobs.departures import jobs_in
from wattlease.control.plan.levels import Levels, aims_w
from wattlease.control.plan.planner import Planner
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.slots import PARK_FINISH_S, Need
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import JobRecord

HALT_S = 5.0
"""What a move stops a job for, beside its bytes."""
TRANSFERS = 3
"""Its bytes are written and read, and wait about as long again for their turns."""
WORTH_SLEEP_BOOTS = 5
OVERSHOOT_BANDS = 4


class Savings(NamedTuple):
    moves: Ints
    parks: Ints
    """With `moves`: rows of the gangs, the best first."""
    sleepy: Mask


def sleep_w(snapshot: SiteSnapshot) -> Floats:
    return snapshot.inventory.idle_w - snapshot.inventory.off_w


def worthwhile(wanted: Levels, snapshot: SiteSnapshot, able: Mask) -> Savings:
    inventory, limit, units = snapshot.inventory, wanted.limit, snapshot.units
    site, heads = inventory.site, units.heads
    left_s = limit.end - wanted.at
    sleepy = (left_s > WORTH_SLEEP_BOOTS * inventory.boot_s) & inventory.within(limit.scope)
    may_leave = inventory.scopes.is_recorded(limit.scope)  # A row or rack is only slowed.
    sleepy &= inventory.may_sleep and may_leave
    if not may_leave or (limit.scope == WHOLE_SITE and not sleepy.any()):
        return Savings(heads[:0], heads[:0], sleepy)
    planner = Planner(snapshot, wanted.at, [wanted.limit.scope])
    plan = planner.solve(aims_w([wanted]))
    sleepy &= plan.priced
    size_gb = units.checkpoint_gb
    stores = np.minimum(2 * units.size / max(len(site.stores), 1), 1)
    halt_s = HALT_S + TRANSFERS * size_gb / (site.storage_gb_per_s * stores)
    worth_s = able * plan.price * left_s / units.value
    move_gain = worth_s * snapshot.busy_w / halt_s * (limit.scope != WHOLE_SITE)
    away_s = halt_s + inventory.boot_s[heads] + PARK_FINISH_S
    park_gain = worth_s * units.sum(sleep_w(snapshot)) / away_s * (plan.paused & sleepy[heads])
    if (park_gain > 1).any():
        park_gain *= _paused_regardless(wanted, snapshot, sleepy, park_gain > 1)
    # Storage bandwidth is what runs out, so the most saved for each gigabyte goes first.
    per_gb = units.value / (size_gb + 0.01)
    moves, parks = (
        np.argsort(-(gain - 1) * cost_s * per_gb, kind="stable")[: (gain > 1).sum()]
        for gain, cost_s in ((move_gain, halt_s), (park_gain, away_s))
    )
    return Savings(moves, parks, sleepy)


def find_halls(
    wanted: Levels, savings: Savings, snapshot: SiteSnapshot, capacity: Capacity, live: Allocations
) -> Iterator[tuple[int, JobRecord, int]]:
    """Rows, their jobs and other halls for them, until the rest can run at full speed."""
    inventory, scope, sleepy = snapshot.inventory, wanted.limit.scope, savings.sleepy
    if not len(savings.moves):
        return
    level_w = np.where(sleepy & ~snapshot.staying, inventory.off_w, snapshot.staying_w)
    excess_w = inventory.total(level_w, scope) + snapshot.offset_w(scope) - wanted.aim_w
    halls = [x for x in capacity.unlimited_halls() if not inventory.scopes.touches(scope, x)]
    freed_w = snapshot.busy_w + snapshot.units.sum(sleep_w(snapshot) * sleepy)
    for row, job in jobs_in(live, snapshot, savings.moves):
        if excess_w <= 0:
            return
        # Caps shed a remainder for less than moving a much larger job would overshoot by.
        if freed_w[row] > excess_w + OVERSHOOT_BANDS * wanted.band_w:
            continue
        hall = capacity.promise_for_event(job, capacity.roomiest(job, halls))
        if hall is not None:
            excess_w -= freed_w[row]
            yield row, job, hall


def foresee(
    wanted: Levels, agenda: Agenda, need: Need | None, live: Allocations
) -> tuple[Mask, Mask, float]:
    """For a preview: the jobs that would be moved and parked, and the idle watts freed."""
    snapshot, scope = agenda.floor_cache.snapshot, wanted.limit.scope
    units, allocations = snapshot.units, snapshot.allocations
    moved, parked = np.zeros((2, units.count), bool)
    asleep = ~snapshot.has_job & ~allocations.asleep
    if need:
        parked[need.rows(units)] = True
    else:
        able = units.movable & units.within(scope)
        savings = worthwhile(wanted, snapshot, able)
        moves = find_halls(wanted, savings, snapshot, Capacity(agenda), live)
        moved[[row for row, *_ in moves]] = True
        parked[savings.parks] = not moved.any()
        asleep &= savings.sleepy
    freed_w = sleep_w(snapshot) * (asleep | units.servers(parked))
    return moved, parked, snapshot.inventory.total(freed_w, scope)


def _paused_regardless(wanted: Levels, snapshot: SiteSnapshot, sleepy: Mask, parks: Mask) -> Mask:
    """The jobs that would still be paused once these parks, and those begun, are done."""
    units, inventory = snapshot.units, snapshot.inventory
    emptied = (~snapshot.staying | units.servers(parks)) & ~snapshot.allocations.confirmed_off
    freed_w = inventory.total(sleep_w(snapshot) * (sleepy & emptied), wanted.limit.scope)
    # The meter of a server whose job has just left still shows that job.
    fading_w = np.maximum(confirmed(snapshot, wanted.at).terms.level_w - inventory.idle_w, 0)
    freed_w += inventory.total(
        fading_w * (snapshot.responsive & ~snapshot.has_job), wanted.limit.scope
    )
    eased = replace(wanted, aim_w=wanted.aim_w + freed_w)
    planner = Planner(
        snapshot, wanted.at, [wanted.limit.scope], gone=~snapshot.staying[units.heads]
    )
    return planner.solve(aims_w([eased])).paused
