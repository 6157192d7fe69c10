"""The columns that describe the job on each server, and a frozen copy of them."""

from copy import copy
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wattlease.control.arrays import NEVER, Mask
from wattlease.control.frozen import alias, freeze
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.traits import TRAITS, Traits
from wattlease.control.units import TraitColumns, Units
from wattlease.ledger.records import JobRecord, State
from wattlease.model.jobs import JobSpec

_PASSING = "leaving", "stopping", "ends_s", "checkpoint_due", "saved_s"
"""The columns that change while a job stays where it is. The rest change only with `layout`."""


class JobColumns:
    """Each array has one element a server, which describes the job on it."""

    def __init__(self, inventory: Inventory) -> None:
        self.inventory = inventory
        self.layout = 0
        """Counts the changes to where jobs are, to their traits and to servers' service."""
        self.version = 0
        """Counts the changes that the ledger has brought, but for running jobs' saves."""
        count = inventory.count
        self.head = np.full(count, -1)
        self.number = np.zeros(count, int)
        self.token = np.zeros(count, np.uint32)
        self.workload = np.zeros(count, int)
        self.unrehearsed = np.zeros(count, bool)
        """At a job's first server: it is unmodified, and no order to save has been tried on it."""
        self._traits = np.full(count + 1, np.array(tuple(Traits()), TRAITS))
        """At a job's first server. The last row stands for a server with no job."""
        self._unit_head = np.arange(count)
        """At a job's first server: the head of the unit of which it is a part."""
        self._parts: dict[str, dict[int, JobSpec]] = {}
        """By another scheduler's name for a job: its placed parts, by their numbers."""
        self.tenants_revision = np.full(count, -1)
        """-1 unless the server is shared."""
        self.unsliced_share = np.zeros(count, np.float32)
        """The most of its draw above idle that may belong to tenants that may not be slowed."""
        self.least_w = np.zeros(count, np.float32)
        """The level that keeps its least speed, or 0. The parts of one unit may differ in it."""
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
        """Its job has a server in shadow, and so is neither slowed nor stopped."""
        self.interrupted: dict[int, JobRecord] = {}
        """The jobs that have run before, and wait to be placed again."""
        self.departing: dict[int, JobRecord] = {}
        self.servers_of: dict[int, list[int]] = {}

    def parts_of(self, spec: JobSpec) -> list[JobSpec]:
        """All the placed parts of this part's job. Most jobs have only the one."""
        return list(self._parts.get(spec.external or "", {}).values()) or [spec]


class FrozenAllocations(JobColumns, TraitColumns):
    """The columns at one moment, with the load that belongs to no job of the ledger's.

    It also gives each server the traits of its unit, such as `pausable`, when they are first read.
    """

    def __init__(self, live: JobColumns, state: State, unregistered: Mask) -> None:
        for name, column in vars(live).items():
            if type(column) is np.ndarray and not name.startswith("_"):
                setattr(self, name, column.copy())
        self.inventory, self.layout = live.inventory, live.layout
        self.servers_of = live.servers_of.copy()
        self.has_external = bool(live._parts)
        self.unregistered = unregistered
        """It is busy with no job of the ledger's, and stands as a job of its own, numbered 0."""
        strays = np.flatnonzero(unregistered)
        self.head[strays], self.workload[strays] = strays, len(live.inventory.site.workloads)
        self.units = Units(
            live.inventory.scopes,
            self.head,
            live._unit_head if max(map(len, live._parts.values()), default=0) > 1 else None,
            live._traits,
            None if live.inventory.site.control is None else live.left_alone,
        )
        freeze(self.units)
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

    def column(self, name: str) -> NDArray[Any]:
        return self.units.column_by_server(name)

    @property
    def alone(self) -> Mask:
        """The servers whose job has no other, in any hall."""
        return self.units.servers(self.units.size == 1) & (self.number > 0)

    def under_control(self) -> "FrozenAllocations":
        """The same, as if no server were in shadow."""
        other = alias(self)
        for name in Traits._fields:
            vars(other).pop(name, None)
        other.inventory, other.units = self.inventory.under_control(), self.units.under_control()
        other.drained = self.drained & (~self.inventory.shadow | self.withdrawn)
        return other
