"""The standing claim of the steps that jobs take by themselves.

A job steps between a light phase and a heavy one. A pause, a throttle or a low cap holds
that swing down, so it claims no room until the raise that frees it, which must have room for it.
"""

import numpy as np

from wattlease.control.arrays import Floats, Mask, between, excess, first_of_run, select
from wattlease.control.plan.raises import Raises, light_phase_w
from wattlease.control.ramp.lapsed import surely_capped
from wattlease.control.ramp.strays import MEMORY_S
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.swing_sums import Swings, chance_of_a_step
from wattlease.model.leases import Phase

LIFTED_PERIOD_S = 8.0
"""A raise claims only a job's mean, and finds the job in either phase by even chance. That has the
variance of a swing with this period, so no slower one counts while the job's caps rise."""


class HeldSwings:
    """The site's swings under the caps and pauses that are in force."""

    def __init__(
        self, snapshot: SiteSnapshot, stray_step_w: float, undeclared_w: Floats | float = 0.0
    ) -> None:
        self._snapshot = snapshot
        lifting = _are_lifting(snapshot)
        self._cap_w = _cap_in_force_w(snapshot, lifting)
        self._light_w = light_phase_w(snapshot) - undeclared_w
        self._whole_w = snapshot.step_w + undeclared_w
        share = snapshot.draws.share(snapshot.top_cap_w)
        share = (share + (1 - share) * snapshot.draws.left) * snapshot.top_run
        self._step_w = between(self._cap_w - self._light_w, 0, self._whole_w) * share
        self.unit_steps_w = snapshot.units.sum(self._step_w + awaited_writes_w(snapshot))
        self._period_s = snapshot.job_period_s
        lifted_s = np.minimum(self._period_s, LIFTED_PERIOD_S)
        if lifting.any():
            self._period_s = select(snapshot.units.tally(lifting) > 0, lifted_s, self._period_s)
        self._lifted_chance = chance_of_a_step(lifted_s)
        self.claim = _with_strays(self.unit_steps_w, self._period_s, stray_step_w)

    def after_each(self, raises: Raises) -> Swings:
        """The site's swings once each of these raises, and all before it, have landed."""
        snapshot, at = self._snapshot, raises.servers
        cap_w, row = np.maximum(raises.cap_w, self._cap_w[at]), snapshot.units.row[at]
        step_w = between(cap_w - self._light_w[at], 0, self._whole_w[at])
        step_w *= snapshot.draws[at].share(raises.cap_w)
        freed_w = excess(step_w - self._step_w[at]).astype(float)
        all_freed_w = np.cumsum(freed_w)
        # A job's raises lie together, so its own part is what has been freed since its first.
        own_w = all_freed_w - (all_freed_w - freed_w)[first_of_run(row)]
        unit_w = self.unit_steps_w[row] + own_w
        chance, was_w = self._lifted_chance[row], self.unit_steps_w[row]
        grown = (2 * unit_w - freed_w) * freed_w * chance
        is_first = first_of_run(row) == np.arange(len(row))
        grown += was_w * was_w * (chance - chance_of_a_step(self._period_s[row])) * is_first
        return Swings(
            self.claim.total_w + all_freed_w,
            np.maximum(np.maximum.accumulate(unit_w), self.claim.widest_w),
            self.claim.variance + np.cumsum(grown),
        )


def free_swings(
    snapshot: SiteSnapshot, stray_step_w: float, undeclared_w: Floats | float = 0.0
) -> Swings:
    """The site's swings with nothing holding them down."""
    steps_w = snapshot.units.sum(snapshot.step_w + undeclared_w + awaited_writes_w(snapshot))
    return _with_strays(steps_w, snapshot.job_period_s, stray_step_w)


def awaited_writes_w(snapshot: SiteSnapshot) -> Floats:
    """A gang that is asked for a checkpoint steps up too, whenever it reaches a safe point."""
    waiting = (snapshot.phase == Phase.SAVING.value) & (snapshot.allocations.save_s > 0)
    return snapshot.inventory.checkpoint_w * waiting


def _with_strays(steps_w: Floats, period_s: Floats, stray_step_w: float) -> Swings:
    """All load of no known job counts as one more job, with a slow swing."""
    return Swings.of(np.append(steps_w, stray_step_w), np.append(period_s, MEMORY_S))


def _are_lifting(snapshot: SiteSnapshot) -> Mask:
    """The servers whose caps have been raised, and whose meters have yet to show all of that."""
    envelope, changes = snapshot.envelope, snapshot.envelope.changes
    young = ~snapshot.verified
    return envelope.standing.rising | (young & (changes.from_w < snapshot.cap_w))


def _cap_in_force_w(snapshot: SiteSnapshot, lifting: Mask) -> Floats:
    """By server: the cap that is known to hold its job down. Infinite if there is none."""
    envelope, ratings, cap_w = snapshot.envelope, snapshot.ratings, snapshot.top_cap_w
    # A job that reads well under its cap has gone lighter, so its whole swing may fit under that.
    misread = 2 * (ratings.meter_bias + ratings.meter_noise) + 1e-3
    loose = snapshot.verified & snapshot.running & (envelope.mean_w < cap_w * (1 - misread))
    loose &= cap_w >= snapshot.draws.knee_w
    cap_w = np.maximum(cap_w, snapshot.draws.knee_w)
    # One that has never been measured is held only as far as its readings show.
    pinned = envelope.server_table.readings["draw_w"] > cap_w * (1 - misread)
    known = snapshot.measured | (snapshot.controlled & (lifting | (snapshot.verified & pinned)))
    cap_w = select(known & ~(snapshot.draws.capless | loose), cap_w, np.inf)
    lapsed = surely_capped(snapshot)
    cap_w[lapsed] = np.minimum(cap_w[lapsed], snapshot.safe_cap_w[lapsed])
    moving = np.flatnonzero(snapshot.changed_at > snapshot.now - ratings.cap_settle_s)
    cap_w[moving] = np.maximum(cap_w[moving], envelope.changes.falling_cap_w(moving, snapshot.now))
    return cap_w
