"""Each scope's power at one moment: the best estimate, and the bounds that readings put on it."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, Mask
from wattlease.control.clock import CalendarClock
from wattlease.control.fleet.allocations import Allocations
from wattlease.control.fleet.inventory import WHOLE_SITE, Inventory
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.fleet.state import Fleet
from wattlease.control.metering.history import Contact, History, Second, with_site
from wattlease.control.metering.outage import run_down_w
from wattlease.control.metering.site_meter import Servers, SiteMeterValidator
from wattlease.control.power.commitments import Commitments
from wattlease.model import leases

FRESH_RENEWALS = 1.5
LEAST_READ = 0.5
"""With fresh readings from less than this share of its servers, a scope is not measured."""
NOISE_SIGMAS = 3.0
RUNS_ON_S = 120.0
RUNS_ON_SHARE = 0.8
"""A job can end unseen. Only this share of silent ones surely draw, and only for that long."""
SAMPLED = 500


class Bounds(NamedTuple):
    least_w: Floats
    most_w: Floats


@dataclass(eq=False)
class Sampler:
    inventory: Inventory
    allocations: Allocations
    fleet: Fleet
    history: History
    site_meter: SiteMeterValidator
    commitments: Commitments
    clock: CalendarClock

    def __post_init__(self) -> None:
        self._timing, self._ratings = self.inventory.site.timing, self.inventory.site.ratings

    def take(self, snapshot: FleetSnapshot, work_share: float) -> Second:
        now = snapshot.now
        power_w = self._by_scope(snapshot.estimate_w)
        estimated_w = self._by_scope(snapshot.estimate_w * ~snapshot.metered)
        least_w, most_w = self._bounds(snapshot)
        awake = ~snapshot.off & ~self.allocations.asleep
        fresh = self.fleet.readings["heard"] > now - FRESH_RENEWALS * self._timing.renew_s
        off = self.allocations.confirmed_off
        unread = self._by_scope((fresh & awake) | off) < LEAST_READ * self._by_scope(awake | off)
        if not unread[-1]:
            self._note_contact(power_w, awake)
        elif self.fleet.readings["heard"].max() == LONG_AGO:
            power_w = estimated_w = run_down_w(
                self.history, self.inventory, self.clock, self.site_meter.overhead_w, power_w, now
            )
        guessed = snapshot.silent | snapshot.draws.blind | (self.allocations.asleep & ~snapshot.off)
        unread_w = self.inventory.total(
            (snapshot.estimate_w - self.inventory.off_w) * guessed, WHOLE_SITE
        )
        least, power, most = (float(each_w[WHOLE_SITE]) for each_w in (least_w, power_w, most_w))
        self.site_meter.compare_with(Servers(now, least, power, most, unread_w))
        most_w[unread] = NEVER
        columns = (
            power_w.tolist(),
            estimated_w.tolist(),
            work_share,
            least_w.tolist(),
            most_w.tolist(),
        )
        sample = Second(self.clock.seconds(now), *columns)
        self.site_meter.correct(sample, now)
        return sample

    def _by_scope(self, values: Floats | Mask) -> Floats:
        return with_site(self.inventory.by_hall(values))

    def _bounds(self, snapshot: FleetSnapshot) -> Bounds:
        estimate_w = snapshot.estimate_w
        least_w, most_w = estimate_w.copy(), estimate_w.copy()
        unmetered = np.flatnonzero(~snapshot.metered)
        least_w[unmetered], most_w[unmetered] = self._unmetered(snapshot, unmetered)
        noise_w = NOISE_SIGMAS * self._ratings.meter_noise * np.sqrt(self._by_scope(least_w**2))
        return Bounds(
            self._by_scope(least_w) - noise_w, self._by_scope(most_w) + self._stuck_w(snapshot)
        )

    def _unmetered(self, snapshot: FleetSnapshot, servers: Ints) -> Bounds:
        """A changing server is between its last reading and its order. A silent one runs on."""
        inventory, readings = self.inventory, self.fleet.readings[servers]
        estimate_w, draw_w = snapshot.estimate_w[servers], readings["draw_w"]
        dark = snapshot.off[servers] | self.allocations.asleep[servers]
        heard = ~dark & ~snapshot.silent[servers] & (readings["flags"] & leases.BLIND == 0)
        rest_w = np.where(dark, inventory.off_w[servers], inventory.idle_w[servers])
        running = heard & (readings["flags"] & leases.RUN != 0)
        least_w = np.where(running, np.minimum(draw_w, readings["cap_w"]), rest_w)
        least_w += self._running_on_w(snapshot, servers)
        return Bounds(np.minimum(least_w, estimate_w), np.maximum(estimate_w, draw_w * heard))

    def _running_on_w(self, snapshot: FleetSnapshot, servers: Ints) -> Floats:
        """The least that jobs add on silent servers, unless an order to pause may have landed."""
        inventory, fleet, now = self.inventory, self.fleet, snapshot.now
        readings = fleet.readings[servers]
        silent_since = readings["heard"] + self._timing.silent_s
        runs_on = (snapshot.silent & snapshot.current & (snapshot.ends_at > now))[servers]
        runs_on &= fleet.run[servers] | (fleet.owed_since[servers] > silent_since)
        # An earlier leader's orders are not known, only when it can have begun to give them.
        begun = (x.due - self.commitments.lead_s for x in self.commitments.begun(now))
        unordered = silent_since < min(begun, default=NEVER)
        runs_on &= (
            (readings["term"] == fleet.term) | unordered | ~self.allocations.pausable[servers]
        )
        runs_on &= readings["flags"] & (leases.RUN | leases.PAUSING | leases.STUCK) == leases.RUN
        runs_on &= readings["heard"] > now - RUNS_ON_S
        level_w = np.minimum(snapshot.draws.low_w, inventory.min_cap_w)[servers]
        return (level_w - inventory.idle_w[servers]) * runs_on * RUNS_ON_SHARE

    def _stuck_w(self, snapshot: FleetSnapshot) -> Floats | float:
        """What silent servers may draw beyond their safe caps: past the fault budget, anything."""
        inventory, readings = self.inventory, self.fleet.readings
        if not (silent := int(snapshot.silent.sum())):
            return 0.0
        paused = (readings["heard"] > LONG_AGO) & (readings["flags"] & leases.RUN == 0)
        room_w = (inventory.peak_w - snapshot.estimate_w) * (snapshot.silent & ~paused)
        unbudgeted = max(1 - inventory.silent_budget / silent, 0.0)
        return self._by_scope(room_w) * min(unbudgeted + self._ratings.cap_stuck_share, 1.0)

    def _note_contact(self, power_w: Floats, awake: Mask) -> None:
        if len(heard := self.fleet.readings["heard"][awake]):
            heard_s = self.clock.seconds(float(np.median(heard[:: 1 + len(heard) // SAMPLED])))
            self.history.contact = Contact(heard_s, power_w.tolist())
