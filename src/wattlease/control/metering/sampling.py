"""Each scope's power at one moment: the best estimate, and the envelope's bounds on it."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats
from wattlease.control.bounds.readings import unmeasured_scopes, witnessed
from wattlease.control.metering.history import Contact, History, Second
from wattlease.control.metering.likely_overhead import Servers
from wattlease.control.metering.outage import run_down_w
from wattlease.control.metering.site_meter import SiteMeterValidator
from wattlease.control.metering.unrecorded import unrecorded_seconds
from wattlease.control.power.commitments import Commitments
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.replication.clock import CalendarClock

SAMPLED = 500
"""This many servers are enough to tell when most were last heard."""


@dataclass(eq=False)
class Sampler:
    inventory: Inventory
    allocations: Allocations
    server_table: ServerTable
    history: History
    site_meter: SiteMeterValidator
    commitments: Commitments
    clock: CalendarClock

    def take(self, snapshot: SiteSnapshot, work_share: float) -> Second:
        now, envelope, by_scope = snapshot.now, snapshot.envelope, self.inventory.by_scope
        estimated_w = by_scope(snapshot.estimate_w * ~envelope.metered)
        begun = self.commitments.begun(now)
        low_w, power_w, high_w = witnessed(snapshot, {limit.scope for limit in begun})
        unmeasured = unmeasured_scopes(snapshot)
        if not unmeasured[WHOLE_SITE]:
            self._note_contact(snapshot, power_w)
        elif self.server_table.readings["heard"].max() == LONG_AGO:
            overhead_w = self.site_meter.likely_overhead_w
            power_w = estimated_w = run_down_w(
                self.history, self.inventory, self.clock, overhead_w, power_w, now
            )
        if self.inventory.site_metered:
            self._tell_site_meter(
                snapshot, low_w[WHOLE_SITE], power_w[WHOLE_SITE], high_w[WHOLE_SITE]
            )
        high_w[unmeasured | bool(snapshot.unsure_inventory)] = NEVER
        columns = (
            power_w.tolist(),
            estimated_w.tolist(),
            work_share,
            low_w.tolist(),
            high_w.tolist(),
        )
        sample = Second(
            self.clock.seconds(now), *columns, others=unrecorded_seconds(snapshot, self.commitments)
        )
        due = (limit.due for limit in begun if limit.scope == WHOLE_SITE and limit.due <= now)
        self.site_meter.correct(sample, now, max(due, default=NEVER))
        return sample

    def _tell_site_meter(
        self, snapshot: SiteSnapshot, low_w: float, power_w: float, high_w: float
    ) -> None:
        guessed = snapshot.silent | snapshot.draws.blind | (self.allocations.asleep & ~snapshot.off)
        above_off_w = snapshot.estimate_w - self.inventory.off_w
        unread_w = self.inventory.total(above_off_w * guessed, WHOLE_SITE)
        powers_w = map(float, (low_w, power_w, high_w, unread_w))
        self.site_meter.compare_with(Servers(snapshot.now, *powers_w))

    def _note_contact(self, snapshot: SiteSnapshot, power_w: Floats) -> None:
        if len(
            heard := self.server_table.readings["heard"][~snapshot.off & ~self.allocations.asleep]
        ):
            heard_s = self.clock.seconds(float(np.median(heard[:: 1 + len(heard) // SAMPLED])))
            self.history.contact = Contact(heard_s, power_w.tolist())
