"""What the leader would do if every server were under control. None of it is a promise."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Mask
from wattlease.control.frozen import alias
from wattlease.control.power.admission import Admission
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.measurable import measurable, resume_steps_w
from wattlease.control.power.parking import Rates
from wattlease.control.ramp.book import SUSTAINED
from wattlease.control.servers.draw_models import declared_swing
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.stops import StopCurve
from wattlease.model.spoken import watts


class WouldBeFirm(NamedTuple):
    drop_w: float
    limited_by: str
    unmeasured_w: float
    """The part of the drop that rests on stops and caps that have yet to be measured."""

    @classmethod
    def of(cls, as_it_stands: Admission, once_measured: Admission) -> "WouldBeFirm":
        drop_w, limited_by = once_measured.offer()
        if (unmeasured_w := drop_w - as_it_stands.offer().drop_w) < 1:
            return cls(drop_w, limited_by, 0.0)
        caveat = f"{watts(unmeasured_w)} of this drop rests on stops and caps not yet measured"
        return cls(drop_w, f"{limited_by}; {caveat}", unmeasured_w)


def has_shadow(inventory: Inventory, scope: int) -> bool:
    in_use = inventory.site.control is not None
    return in_use and bool((inventory.shadow & inventory.within(scope)).any())


def under_control(agenda: Agenda) -> Agenda:
    """At the moment of switching on. It takes the same readings, and no pass over the jobs."""
    snapshot = agenda.floor_cache.snapshot
    shadow, allocations = snapshot.inventory.shadow, snapshot.allocations.under_control()
    inventory, units = snapshot.inventory.under_control(), allocations.units
    # A job that is left alone counts at its servers' peak, since no cap would hold it.
    draws, seen, freed = snapshot.draws, snapshot.likely, allocations.left_alone
    freed = freed & ~allocations.full_speed
    low_w, high_w = np.maximum(
        declared_swing(snapshot.profiles, allocations), (seen.low_w, seen.high_w)
    )
    low_w, high_w = np.where(freed, (low_w, high_w), (draws.low_w, draws.high_w))
    draws = replace(draws, low_w=low_w, high_w=high_w)
    view = replace(snapshot, inventory=inventory, allocations=allocations, units=units, draws=draws)
    kept_on = agenda.floor_cache.kept_on
    kept_on = None if kept_on is None else (kept_on & ~shadow) | allocations.drained
    return agenda.under(replace(agenda.floor_cache, snapshot=view, kept_on=kept_on))


def once_measured(agenda: Agenda, servers: Mask | None = None) -> Agenda:
    """With every type's caps timed, and the stops measured of the jobs on these servers, or all."""
    floors = agenda.floor_cache
    among = floors.snapshot.has_job if servers is None else servers
    return agenda.under(replace(floors, snapshot=_measured(floors.snapshot, among, floors.rates)))


def _measured(snapshot: SiteSnapshot, servers: Mask, rates: Rates) -> SiteSnapshot:
    allocations, inventory = alias(snapshot.allocations), alias(snapshot.inventory)
    units, heads = snapshot.units, snapshot.units.parts.heads
    able = measurable(snapshot, resume_steps_w(snapshot), rates.ramp_w_per_s / SUSTAINED)
    jobs = (able & units.pausable)[units.of_part] & allocations.stops.unknown & servers[heads]
    workload, sliced = allocations.workload[heads], allocations.duty[heads] > 0
    allocations.stops = allocations.stops.foreseen(jobs, workload, sliced)
    inventory.untimed = np.zeros(inventory.count, bool)
    curve = StopCurve(*map(units.parts.spread, allocations.stops.by_job))
    curve = curve._replace(left=np.maximum(curve.left, allocations.unsliced_share))
    stop = StopCurve(*np.where(units.parts.servers(jobs), curve, snapshot.draws.stop))
    draws = replace(snapshot.draws, stop=stop)
    return replace(snapshot, inventory=inventory, allocations=allocations, draws=draws)
