"""What may be running when a commitment falls due: the jobs now, and those let in since."""

from collections.abc import Iterable
from dataclasses import dataclass, fields, replace
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Ints, Mask
from wattlease.control.groups import Groups
from wattlease.control.servers.draw_models import dips, floors_w
from wattlease.control.servers.draws import Draws
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.traits import Traits, traits_of
from wattlease.model.jobs import JobSpec
from wattlease.model.leases import PULSES
from wattlease.model.lever import speed_floor
from wattlease.model.timing import LeaseTime

ENDING_S = 90.0
"""A job is gone this long after its time limit: schedulers warn, kill and clean up."""
SLIP_S = 30.0
"""Launches and failovers make a job end a little late. Up to this, `ENDING_S` has room for it."""
LINGER_S = 3600.0
"""A cut-off server may keep its job past its limit for this long. The alarm rings meanwhile."""


class Arrival(NamedTuple):
    """A job that is not yet in the ledger on these servers, and counts as if it were."""

    spec: JobSpec
    servers: list[int]
    ends_at: LeaseTime = NEVER
    share: float = 0.0
    """If set, it only joins the jobs on these servers, as a tenant that may not be slowed."""
    running: bool = False
    """It is no new job. Those on these servers stay as they are, but go on until `ends_at`."""


@dataclass(frozen=True)
class Load:
    """One element a server."""

    units: Groups
    draws: Draws
    busy: Mask
    sleepable: Mask
    """It can be switched off once it is empty."""
    paused: Mask
    leaving: Mask
    lingering: Mask
    """Its job will have been told to stop, and will have unless a server of its is silent."""
    ends_at: Floats
    native: Mask
    """It is the leader that ends its job then, which takes an order."""
    least_w: Floats
    weight: Floats
    full_speed: Mask
    least_share: Floats
    may_pulse: Mask
    pausable: Mask
    movable: Mask
    parkable: Mask
    save_s: Floats
    checkpoint_gb: Floats
    saves_fail: Mask
    saves: Mask

    @classmethod
    def of(cls, snapshot: SiteSnapshot) -> "Load":
        allocations, inventory = snapshot.allocations, snapshot.inventory
        rest_w = np.where(snapshot.stays_off, inventory.off_w, inventory.idle_w)
        traits = {name: getattr(allocations, name) for name in Traits._fields}
        traits["checkpoint_gb"] = allocations.checkpoint_gb * ~allocations.stopping
        traits["save_s"] = allocations.save_s * ~allocations.stopping
        return cls(
            units=snapshot.units,
            draws=replace(snapshot.draws, rest_w=rest_w, still=np.zeros(inventory.count, bool)),
            busy=snapshot.has_job | snapshot.running,
            sleepable=snapshot.switchable,
            paused=snapshot.has_job & ~snapshot.run & ~allocations.stopping,
            leaving=allocations.leaving | allocations.stopping,
            lingering=np.zeros(inventory.count, bool),
            ends_at=np.where(snapshot.ends_at + ENDING_S < snapshot.now, NEVER, snapshot.ends_at),
            native=allocations.ends_s < NEVER,
            least_w=allocations.least_w,
            **traits,
        )

    def later(self, snapshot: SiteSnapshot) -> "Load":
        """Long after now, when every server is on again and no job is still held back."""
        inventory = snapshot.inventory
        return replace(
            self,
            draws=replace(self.draws, rest_w=inventory.idle_w),
            sleepable=self.sleepable | (snapshot.allocations.asleep & inventory.may_sleep),
            paused=np.zeros(inventory.count, bool),
        )

    def after(self, at: LeaseTime) -> "Load":
        """With the jobs ended whose time limits end them before `at`."""
        load = self.without(self.ends_at < at)
        return replace(load, lingering=load.lingering & (self.ends_at + LINGER_S >= at))

    def changes_at(self) -> Floats:
        """The times, in order, at which `after` gives something new."""
        ending = self.busy & (self.ends_at < NEVER)
        return np.sort(
            np.append(self.ends_at[ending], self.ends_at[ending & self.native] + LINGER_S)
        )

    def without(self, gone: Mask) -> "Load":
        """With the jobs ended all of whose servers are among these."""
        gone = self.units.servers(self.units.tally(gone) == self.units.size)
        return replace(
            self,
            draws=replace(self.draws, blind=self.draws.blind & ~gone),
            busy=self.busy & ~gone,
            lingering=self.lingering | (gone & self.native),
            parkable=self.parkable & ~gone,
        )

    def beside(self, arrivals: Iterable[Arrival], snapshot: SiteSnapshot) -> "Load":
        load, jobs = self, []
        for arrival in arrivals:
            if arrival.running:
                load = load._prolonged(arrival)
            elif arrival.share:
                load = load._with_tenant(arrival)
            else:
                jobs.append(arrival)
        return load._with_jobs(jobs, snapshot)

    def _with_tenant(self, tenant: Arrival) -> "Load":
        at, left = tenant.servers, self.draws.left.copy()
        left[at] = np.minimum(left[at] + tenant.share, 1)
        return replace(self._prolonged(tenant), draws=replace(self.draws, left=left))

    def _prolonged(self, arrival: Arrival) -> "Load":
        at, ends_at = arrival.servers, self.ends_at.copy()
        ends_at[at] = np.maximum(ends_at[at], arrival.ends_at)
        return replace(self, ends_at=ends_at)

    def _with_jobs(self, arrivals: list[Arrival], snapshot: SiteSnapshot) -> "Load":
        """With these jobs too. One that shares a server leaves only caps for both."""
        site, inventory = snapshot.inventory.site, snapshot.inventory
        if not (arrivals := [each for each in arrivals if each.servers]):
            return self
        specs = {id(each.spec): each.spec for each in arrivals}
        rows = [
            (
                not spec.external,
                speed_floor(spec, site).level_w,
                *snapshot.profiles.new_span_w(inventory.workload_index[spec.workload]),
                *traits_of(spec, site),
            )
            for spec in specs.values()
        ]
        row_of = {key: row for row, key in enumerate(specs)}
        sizes = np.array([len(each.servers) for each in arrivals])
        at: Ints = np.array([server for each in arrivals for server in each.servers])
        labels = (sizes.cumsum() - sizes).repeat(sizes)
        heads, ends_at_s = at[labels], np.repeat([each.ends_at for each in arrivals], sizes)
        its_row = np.repeat([row_of[id(each.spec)] for each in arrivals], sizes)
        native, least_w, low_w, high_w, *traits = np.array(rows, float)[its_row].T
        new = {x.name: getattr(self, x.name).copy() for x in fields(self)[2:]}
        draws = replace(self.draws, low_w=self.draws.low_w.copy(), high_w=self.draws.high_w.copy())
        # Our own job takes its servers over, though one may still seem busy with the last.
        shared = self.busy[at] & (native == 0)
        split = self.busy[heads] & (native == 0)
        for name, values in zip(Traits._fields, traits, strict=True):
            new[name][at] = values
        new["full_speed"][at] |= shared & self.full_speed[at]
        new["least_w"][at] = np.maximum(least_w, self.least_w[at] * shared)
        label = np.where(split, np.arange(len(at)), labels)
        units = self.units.regrouped(at[~shared], label[~shared])
        for draw_w, values in ((draws.low_w, low_w), (draws.high_w, high_w)):
            values = np.clip(values, inventory.idle_w[at] + 1, inventory.peak_w[at])
            draw_w[at] = np.where(shared | new["full_speed"][at], inventory.peak_w[at], values)
        # It has yet to be launched, which takes the ramp as a resume does.
        new["busy"][at], new["paused"][at], new["leaving"][at] = True, True, False
        new["native"][at], new["lingering"][at] = native, False
        new["ends_at"][at] = np.maximum(ends_at_s, np.where(shared, self.ends_at[at], -NEVER))
        tied = np.isin(units.head, units.head[at[shared]]) & (units.head >= 0)
        for name in ("pausable", "movable", "parkable"):
            new[name][tied] = False
        pulses = snapshot.flags[at] & PULSES != 0
        new["least_share"][at[pulses & ~new["may_pulse"][at]]] = new["least_share"][tied] = 1
        share = new["least_share"]
        floor_w, dip = floors_w(inventory, share, new["least_w"]), dips(inventory, share)
        return Load(units, replace(draws, floor_w=floor_w, dip=dip), **new)

    def crowded(self, snapshot: SiteSnapshot) -> "Load":
        """The worst that another scheduler could do unasked: unknown jobs on every server."""
        inventory = snapshot.inventory
        nowhere = np.zeros(inventory.count, bool)
        return replace(
            self,
            draws=replace(self.draws, low_w=inventory.peak_w, high_w=inventory.peak_w),
            busy=~nowhere,
            sleepable=nowhere,
            least_share=np.ones_like(self.least_share),
            pausable=nowhere,
            parkable=nowhere,
        )
