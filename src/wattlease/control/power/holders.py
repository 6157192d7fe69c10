"""The jobs that hold an offer down, and what would free each of them."""

from collections.abc import Mapping

import numpy as np

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Mask, excess
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.traits import leaves_too_deep_a_gap
from wattlease.ledger.records import JobRecord
from wattlease.model.jobs import JobSpec
from wattlease.model.slice_gaps import needed_mw
from wattlease.model.slices import LARGEST_PULSE, LEAST_RUN
from wattlease.model.swing_views import HolderCause, OfferHolder

MOST_NAMED = 3
WORTH_NAMING = 0.01
"""Of the scope's draw. To free a smaller job would hardly change the offer."""


def holders(
    snapshot: SiteSnapshot, scope: int, deadline_s: float, jobs: Mapping[int, JobRecord]
) -> list[OfferHolder]:
    """Of the jobs that cannot be stopped in this time, those that would give most if they could."""
    units, allocations, inventory = snapshot.units, snapshot.allocations, snapshot.inventory
    unmeasured = units.sum_parts(allocations.stops.unknown.astype(float)) > 0
    capped_w = _above_idle_w(snapshot, inventory.min_cap_w)
    held_w = _above_idle_w(snapshot, snapshot.least_cap_w) - LEAST_RUN * capped_w
    held_w *= units.share_within(scope)
    named: Mask = ~units.pausable | unmeasured | (units.pause_s > deadline_s)
    named &= held_w > WORTH_NAMING * inventory.total(snapshot.staying_w, scope)
    named &= ~allocations.left_alone[units.heads]  # The refusal has its own words for shadow mode.
    rows, found = np.flatnonzero(named), []
    for row in rows[np.argsort(-held_w[rows], kind="stable")].tolist():
        if job := jobs.get(int(allocations.number[units.heads[row]])):
            cause = _cause(job.spec, bool(units.pausable[row]), bool(unmeasured[row]))
            ramp_w = _ramp_needed_w(job.spec, float(capped_w[row]))
            fits = ramp_w <= ramp_limit.largest_step_w(inventory.site)
            figures = int(units.size[row]), float(held_w[row]) / 1e6, None if fits else ramp_w / 1e6
            too_deep = cause == "too_large" and leaves_too_deep_a_gap(job.spec, inventory.site)
            gap_mw = needed_mw(inventory.site) if too_deep else None
            found.append(OfferHolder(job.spec.external or job.id, cause, *figures, gap_mw))
    return found[:MOST_NAMED]


def _above_idle_w(snapshot: SiteSnapshot, cap_w: Floats) -> Floats:
    """By unit, under these caps."""
    parts, draws = snapshot.units.parts, snapshot.draws
    want_w = (draws.low_w[parts.heads] + draws.high_w[parts.heads]) / 2
    each_w = np.minimum(want_w, cap_w[parts.heads]) - snapshot.inventory.idle_w[parts.heads]
    return snapshot.units.sum_parts(excess(each_w) * parts.size)


def _cause(spec: JobSpec, pausable: bool, unmeasured: bool) -> HolderCause:
    if spec.full_speed:
        return "full_speed"
    if spec.pause == "never":
        return "never_paused"
    if not pausable:
        return "too_large"
    return "unmeasured" if unmeasured else "slow_pause"


def _ramp_needed_w(spec: JobSpec, step_w: float) -> float:
    """The lowest ramp limit under which a job that comes back in a step of this size is stopped."""
    return step_w if spec.pause in ("freeze", "step") else step_w / LARGEST_PULSE
