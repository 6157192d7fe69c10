"""What each server last said, and how far that can still be believed."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask, select
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.job_columns import FrozenAllocations, JobColumns
from wattlease.control.servers.state import ServerTable
from wattlease.model import leases
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime, Timing

LATE_ANSWER = 1.2
"""A server is silent once its answer to an order has taken this many times `timing.reach_s`."""


@dataclass(frozen=True)
class Standing:
    now: LeaseTime
    heard: Floats
    flags: Ints
    phase: Ints
    cap_w: Floats
    """As reported, or its peak if it never has."""
    off: Mask
    """It has been found off since it last reported, and so runs nothing. It may be booting."""
    kept_off: Mask
    """It was shut down for an event, and nothing says that it is on again."""
    responsive: Mask
    silent: Mask
    has_job: Mask
    """The ledger puts a job there, or it is busy with load of no known job."""
    current: Mask
    """It reports the instance that the ledger puts there."""
    running: Mask
    pausing: Mask
    """It has been told to pause, and runs on to a safe point under its throttle."""
    doubted: Mask
    """Anything may run there, under any cap that an earlier leader could have granted."""
    former_cap_w: Floats
    former_run: Mask
    """The most that an earlier leader could have granted it."""
    unclaimed: Mask
    """After a restore it has an instance that the log lacks, whose draw and pause are unknown."""
    rising: Mask
    """It has been sent a raise, and may have taken it."""
    grace_s: Floats | None = None
    """What its leases last beyond `timing.lease_s`. None unless they are staggered."""

    def flagged(self, flags: int) -> Mask:
        return np.not_equal(self.flags & flags, 0)

    def likely_lapse_at(self, servers: Ints, timing: Timing) -> Floats:
        """For estimates: when the lease of a silent server most likely ends.

        Its relay's grant was on average half of `relay_s` old. But if most are silent, it is the
        relays that were lost, and on average they renewed leases unreported for just as long.
        """
        relays_lost = 2 * np.count_nonzero(self.silent) > len(self.silent)
        relayed_s = 0.0 if relays_lost else -timing.relay_s / 2
        lapse_at = self.heard[servers] + timing.lease_s - timing.spread_s / 2 + relayed_s
        return lapse_at if self.grace_s is None else lapse_at + self.grace_s[servers]


def found_off(server_table: ServerTable, allocations: JobColumns) -> Mask:
    off: Mask = server_table.switches.off_at > server_table.readings["heard"]
    return off | allocations.confirmed_off


class Muster:
    def __init__(self, allocations: FrozenAllocations, server_table: ServerTable) -> None:
        self._allocations, self._server_table = allocations, server_table
        self._inventory = allocations.inventory
        self._timing = self._inventory.site.timing

    def take(self, now: LeaseTime) -> Standing:
        server_table, allocations, timing = self._server_table, self._allocations, self._timing
        readings = server_table.readings
        heard, flags, phase = readings["heard"], readings["flags"], readings["phase"]
        in_term, known = readings["term"] == server_table.term, heard > LONG_AGO
        off = found_off(server_table, allocations)
        responsive = ~off & (heard > now - timing.silent_s)
        responsive &= in_term | server_table.goes_by_relays
        responsive &= server_table.owed_since > now - LATE_ANSWER * timing.reach_s
        has_job = allocations.head >= 0
        current = has_job & (readings["token"] == allocations.token)
        pausing = (flags & leases.PAUSING != 0) & current & ~off
        running = (known & (flags & leases.RUN != 0)) | (~known & has_job)
        running = (running | pausing | allocations.unregistered) & ~off
        # An old report of an instance that has since been proved stopped.
        running &= responsive | has_job | allocations.dead
        silent = ~responsive & ~off & ~allocations.asleep
        former_cap_w, former_run = self._former_grants(silent & ~in_term)
        running &= former_run | known
        return Standing(
            now=now,
            heard=heard,
            flags=flags,
            phase=phase,
            cap_w=select(known, readings["cap_w"], former_cap_w),
            off=off,
            kept_off=self._kept_off(heard),
            responsive=responsive,
            silent=silent,
            has_job=has_job,
            current=current,
            running=running,
            pausing=pausing,
            doubted=(~in_term & has_job & ~off) | (silent & self._unaccounted(known, has_job)),
            former_cap_w=former_cap_w,
            former_run=former_run,
            unclaimed=self._unclaimed(current) & ~off,
            rising=(server_table.rise_cap_w > 0) & ~off,
            grace_s=server_table.graces.held_s if server_table.graces else None,
        )

    def _former_grants(self, unheard: Mask) -> tuple[Floats, Mask]:
        """Its peak and the right to run, unless the log has them for its instance."""
        ceilings, jobs, peak_w = (
            self._server_table.inherited,
            self._allocations,
            self._inventory.peak_w,
        )
        if ceilings is None:
            return peak_w, self._inventory.within(WHOLE_SITE)
        held = unheard & (jobs.number > 0) & ~jobs.dead
        held &= (ceilings.number == jobs.number) & (ceilings.token == jobs.token)
        return select(held, np.minimum(ceilings.cap_w, peak_w), peak_w), ceilings.run | ~held

    def _unaccounted(self, known: Mask, has_job: Mask) -> Mask:
        """The ledger has no job there, which does not show that nothing runs."""
        stray = (self._server_table.readings["token"] != 0) & ~has_job
        unaccounted: Mask = ~known | self._allocations.dead | stray
        return unaccounted

    def _unclaimed(self, current: Mask) -> Mask:
        readings = self._server_table.readings
        if not self._allocations.in_roll_call:
            return np.zeros(len(current), bool)
        launched = (readings["phase"] > Phase.READY) & (readings["phase"] < Phase.DONE)
        unclaimed: Mask = launched & (readings["token"] != 0) & ~current
        return unclaimed

    def _kept_off(self, heard: Floats) -> Mask:
        kept_off, switches = self._allocations.confirmed_off.copy(), self._server_table.switches
        if not len(at := np.flatnonzero(kept_off)):
            return kept_off
        lit_at = np.maximum(switches.on_at[at], heard[at])
        kept_off[at] = lit_at <= np.maximum(switches.off_at[at], self._server_table.since)
        return kept_off
