"""Keeping the record of power: which seconds are free for baselines, and what each one showed."""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.metering.sampling import Sampler
from wattlease.control.metering.throughput import Throughput
from wattlease.control.metering.trace_recorder import MAX_RECOVERY_S, TraceRecorder
from wattlease.control.office import Office
from wattlease.control.power.limits import Limit
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime

RECOVERED = 0.001
"""A hall is back once the rises still wanted are under this share of its power."""
IDLE_WORK_S = 1.0
"""How often jobs' speeds are worked out while no event is being traced."""


class PowerRecorder:
    def __init__(self, office: Office, now: LeaseTime) -> None:
        self._office = office
        office.site_meter.take_over(now)
        site = office.inventory.site
        self._settle_s = site.ratings.cap_check_s + site.timing.renew_s
        """From a last raise until readings show its whole effect."""
        self._limited_at = np.full(office.inventory.halls, now)
        self._busy_at = self._limited_at.copy()
        self._last_held_token = office.ledger.state.last_token
        self._sampler = Sampler(office)
        self._throughput = Throughput(office)
        self._worked_at = self._demanded_at = LONG_AGO
        self.recorder = TraceRecorder(office, now)
        self.work_share = office.history.work_share

    def hold(self, acting: list[Limit], snapshot: FleetSnapshot) -> bool:
        """Mark the halls that are held down or coming back. True if one has just become so."""
        office, now = self._office, snapshot.now
        inventory, history = office.inventory, office.history
        limited = np.array([any(x.covers(hall) for x in acting) for hall in range(inventory.halls)])
        limited |= office.governor.holding
        begins = bool((limited & ~history.held).any())
        if limited.any() or history.held.any():
            if limited.any():
                self._last_held_token = office.ledger.state.last_token
            # Jobs that have started since are no part of coming back, and may never stop coming.
            held = (office.allocations.token <= self._last_held_token) | office.allocations.unparked
            waiting_w = inventory.by_hall(office.governor.waiting_w * held)
            rising = waiting_w > RECOVERED * inventory.by_hall(snapshot.estimate_w)
            away = inventory.by_hall(office.returning(now)) > 0
            self._limited_at[limited] = now
            self._busy_at[limited | rising | away | (office.ledger.job_counts["parked"] > 0)] = now
            unsettled = now - self._busy_at <= self._settle_s
            history.held = limited | (
                history.held & unsettled & (now - self._limited_at < MAX_RECOVERY_S)
            )
        return begins

    def _demand_w(self, snapshot: FleetSnapshot) -> Floats:
        """By hall. A job that is parked or has crashed still counts where it last was."""
        allocations, inventory = self._office.allocations, self._office.inventory
        done = (snapshot.phase == Phase.DONE) & snapshot.current
        busy_w = (
            np.minimum(snapshot.profiles.declared_w[allocations.workload], inventory.peak_w)
            - inventory.idle_w
        )
        demand_w = inventory.by_hall(busy_w * ((allocations.number > 0) & ~done))
        for job in allocations.interrupted.values():
            if (home := inventory.site.index_of.get(job.servers[0])) is not None:
                demand_w[inventory.hall[home]] += snapshot.demand_w(job.spec, home)
        return demand_w

    def sample(self, snapshot: FleetSnapshot) -> bool:
        """True if that completes a second."""
        history, now = self._office.history, snapshot.now
        if now - self._demanded_at >= IDLE_WORK_S:
            self._demanded_at = now
            history.note_demand(self._demand_w(snapshot), snapshot.profiles.understated)
        if history.held.any() or self.recorder.busy or now - self._worked_at >= IDLE_WORK_S:
            progress = self._throughput.measure(snapshot)
            self.work_share, self._worked_at = progress.work_share, now
            self.recorder.note(progress, now)
        return history.add(self._sampler.take(snapshot, self.work_share))

    def trace(self, snapshot: FleetSnapshot) -> None:
        """Once a second: log what the open events have seen."""
        self.recorder.tick(snapshot.now)
