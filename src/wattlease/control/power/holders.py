"""The jobs that hold an offer down, and what would free each of them."""

from collections.abc import Mapping

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Mask, excess
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.records import JobRecord
from wattlease.model.jobs import JobSpec
from wattlease.model.leases import PULSES
from wattlease.model.lever import LARGEST_PULSE, LEAST_RUN
from wattlease.model.swing_views import HolderCause, OfferHolder

MOST_NAMED = 3
WORTH_NAMING = 0.01
"""Of the scope's draw. To free a smaller job would hardly change the offer."""


def holders(snapshot: SiteSnapshot, scope: int, jobs: Mapping[int, JobRecord]) -> list[OfferHolder]:
    """Of the jobs that cannot be throttled, those that would give most if they could."""
    units, allocations, inventory = snapshot.units, snapshot.allocations, snapshot.inventory
    capped_w = _above_idle_w(snapshot, inventory.min_cap_w)
    held_w = _above_idle_w(snapshot, snapshot.least_cap_w) - LEAST_RUN * capped_w
    held_w *= units.share_within(scope)
    named: Mask = 2 * units.tally((snapshot.draws.left < 1) & snapshot.has_job) < units.size
    named |= units.least_share >= 1
    named &= held_w > WORTH_NAMING * inventory.total(snapshot.staying_w, scope)
    named &= ~allocations.left_alone[units.heads]  # The refusal has its own words for shadow mode.
    rows, found = np.flatnonzero(named), []
    for row in rows[np.argsort(-held_w[rows], kind="stable")].tolist():
        if job := jobs.get(int(allocations.number[head := units.heads[row]])):
            pulses = bool(snapshot.flags[head] & PULSES) and not units.may_pulse[row]
            ramp_w = float(capped_w[row]) / LARGEST_PULSE * pulses
            fits = ramp_w <= ramp_limit.largest_step_w(inventory.site)
            figures = int(units.size[row]), float(held_w[row]) / 1e6, None if fits else ramp_w / 1e6
            cause = _cause(job.spec, pulses, bool(inventory.untried[head]))
            found.append(OfferHolder(job.spec.external or job.id, cause, *figures))
    return found[:MOST_NAMED]


def _above_idle_w(snapshot: SiteSnapshot, cap_w: Floats) -> Floats:
    """By unit, under these caps."""
    parts, draws = snapshot.units.parts, snapshot.draws
    want_w = (draws.low_w[parts.heads] + draws.high_w[parts.heads]) / 2
    each_w = np.minimum(want_w, cap_w[parts.heads]) - snapshot.inventory.idle_w[parts.heads]
    return snapshot.units.sum_parts(excess(each_w) * parts.size)


def _cause(spec: JobSpec, too_large: bool, untried: bool) -> HolderCause:
    if spec.full_speed:
        return "full_speed"
    if spec.pause == "never":
        return "never_paused"
    if too_large:
        return "too_large"
    return "unmeasured" if untried else "no_throttle"
