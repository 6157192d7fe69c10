"""The columns that describe the job on each server, and a frozen copy of them."""

from copy import copy

import numpy as np

from wattlease.control.arrays import NEVER, Ints, Mask
from wattlease.control.frozen import alias, freeze
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.stop_profiles import StopProfiles
from wattlease.control.servers.stops import StopCurve
from wattlease.control.servers.ties import Ties
from wattlease.control.servers.traits import LEFT_ALONE, Traits
from wattlease.control.units import Units
from wattlease.ledger.records import JobRecord, State
from wattlease.model.jobs import JobSpec

_PASSING = "saves_fail", "leaving", "stopping", "ends_s", "checkpoint_due", "saved_s"
"""The columns that change while a job stays where it is. The rest change only with `layout`."""


class JobColumns:
    """Each array has one element a server, which describes the job on it."""

    def __init__(self, inventory: Inventory) -> None:
        self.inventory = inventory
        self.layout = 0
        """Counts the changes to where jobs are, to their traits and to servers' service."""
        self.version = 0
        """Counts every change that the ledger has brought."""
        count = inventory.count
        self.head = np.full(count, -1)
        self.number = np.zeros(count, int)
        self.token = np.zeros(count, np.uint32)
        self.workload = np.zeros(count, int)
        self.weight = np.zeros(count)
        self.full_speed = np.zeros(count, bool)
        self.pausable = np.zeros(count, bool)
        self.movable = np.zeros(count, bool)
        self.parkable = np.zeros(count, bool)
        self.unrehearsed = np.zeros(count, bool)
        """At a job's first server: it is unmodified, and no order to save has been tried on it."""
        self.saves_fail = np.zeros(count, bool)
        self.pause_s = np.zeros(count, np.float32)
        self.save_s = np.zeros(count)
        self.checkpoint_gb = np.zeros(count)
        self.duty = np.zeros(count, np.float32)
        self.phase_s = np.zeros(count, np.float32)
        self._parts: dict[str, dict[int, JobSpec]] = {}
        """By another scheduler's name for a job: its placed parts, of which each hall has one."""
        self._whole = np.zeros(count, int)
        """For the parts of one job: the number of the first. Else the job's own."""
        self._own_stop = np.full((len(StopCurve._fields), count), np.nan)
        """At a job's first server: what its own stop gave, if that has been measured."""
        self.ends_s = np.full(count, NEVER)
        """When its time limit ends it, on the calendar."""
        self.checkpoint_every_s = np.zeros(count)
        self.checkpoint_due = np.full(count, NEVER)
        self.saved_s = np.full(count, -NEVER)
        """At a job's first server: when this instance last saved, on the calendar."""
        self.unparked = np.zeros(count, bool)
        self.leaving = np.zeros(count, bool)
        self.stopping = np.zeros(count, bool)
        self.asleep = np.zeros(count, bool)
        self.confirmed_off = np.zeros(count, bool)
        self.waking = np.zeros(count, bool)
        self.withdrawn = np.zeros(count, bool)
        self.dead = np.zeros(count, bool)
        self.drained = inventory.shadow.copy()
        """Someone may be working on it, or it is in shadow, so it is never switched off."""
        self.left_alone = np.zeros(count, bool)
        """Its job has a server in shadow, and so has the traits `LEFT_ALONE` and not its own."""
        self.own_traits = {name: np.zeros(count, bool) for name in LEFT_ALONE}
        self.interrupted: dict[int, JobRecord] = {}
        """The jobs that have run before, and wait to be placed again."""
        self.departing: dict[int, JobRecord] = {}
        self.servers_of: dict[int, list[int]] = {}


class FrozenAllocations(JobColumns):
    """The columns at one moment, with the load that belongs to no job of the ledger's."""

    def __init__(self, live: JobColumns, state: State, unregistered: Mask) -> None:
        vars(self).update({k: x.copy() for k, x in vars(live).items() if type(x) is np.ndarray})
        self.inventory, self.layout = live.inventory, live.layout
        self.servers_of = live.servers_of.copy()
        self._parts = {name: parts.copy() for name, parts in live._parts.items()}
        self.own_traits = {name: freeze(own.copy()) for name, own in live.own_traits.items()}
        self.unregistered = unregistered
        """It is busy with no job of the ledger's, and stands as a job of its own, numbered 0."""
        strays = np.flatnonzero(unregistered)
        self.head[strays], self.workload[strays] = strays, len(live.inventory.site.workloads)
        self.weight[strays] = Traits().weight
        self.units = Units(self.head)
        self.stops = self._stop_profiles(state)
        self.stop_curve = StopCurve(*map(self.units.spread, self.stops.by_job))
        for part in (self.units, self.stops, self.stop_curve):
            freeze(part)
        self._catch_up(live, state)

    def caught_up(self, live: JobColumns, state: State) -> "FrozenAllocations":
        """A later copy with the same layout, which shares most of its arrays with this one."""
        later = alias(self)
        later._catch_up(live, state)
        return later

    def _catch_up(self, live: JobColumns, state: State) -> None:
        vars(self).update({name: getattr(live, name).copy() for name in _PASSING})
        self.version = live.version
        self.interrupted = {number: copy(job) for number, job in live.interrupted.items()}
        self.departing = {number: copy(job) for number, job in live.departing.items()}
        self.maintenance = copy(state.maintenance)
        self.in_roll_call = state.roll_call is not None
        """The log was restored, and servers have yet to say what runs on them."""
        self.has_reserves = bool(state.reserves)
        freeze(self)

    def _stop_profiles(self, state: State) -> StopProfiles:
        heads = self.units.heads
        sliced = self.duty[heads] > 0
        stops = StopProfiles(self.inventory.site, state.format, sliced, self._own_stop[:, heads])
        stops.inherit(state, self.number[heads], self.workload[heads], sliced)
        return stops

    @property
    def has_external(self) -> bool:
        return bool(self._parts)

    def ties(self, units: Units) -> Ties:
        heads = units.heads if self._parts else units.heads[:0]
        return Ties(np.where(self.number[heads] > 0, self._whole[heads], -1 - heads))

    @property
    def alone(self) -> Mask:
        """The servers whose job has no other, in any hall."""
        alone = self.units.servers(self.units.size == 1) & (self.number > 0)
        for parts in (parts for parts in self._parts.values() if len(parts) > 1):
            alone[[self.servers_of[part][0] for part in parts]] = False
        return alone

    def whole_jobs(self, servers: Ints) -> Mask:
        """Every server of the jobs on these, in whichever halls their parts are."""
        placed = self.number > 0
        return placed & np.isin(self._whole, self._whole[servers[placed[servers]]])
