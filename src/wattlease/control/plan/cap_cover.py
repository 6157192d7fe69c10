"""The cover for failed caps that raises bring with them.

A server that is resumed, or whose unproved cap is moved, may draw more than its cap. The bound
covers that as soon as the order is given, so under a limit a raise needs room for the cover too.
"""

import numpy as np

from wattlease.control.arrays import Floats, Ints, excess, select
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.bounds.allowances import SIGMAS
from wattlease.control.bounds.failed_caps import COMMON, RiskSums
from wattlease.control.budgets import PlainLimit
from wattlease.control.plan.launches import launch_room_w, unlaunched
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.draws import failed_cap_chance, lasting_failed_cap_chance
from wattlease.model.timing import LeaseTime, Ratings


def unproved_w(view: SiteSnapshot, servers: Ints, cap_w: Floats) -> Floats:
    """What each would draw beyond this cap, once raised to it, if the cap had no effect."""
    draws, proved_w = view.draws[servers], view.envelope.changes.proved_cap_w[servers]
    loosest_w = select(view.running[servers], proved_w, view.inventory.peak_w[servers])
    return excess(
        draws.under_w(cap_w, np.maximum(loosest_w, cap_w)) - draws.running_w(cap_w)
    ).astype(float)


def cover_after_w(risk: RiskSums, extra_w: Floats, ratings: Ratings) -> float:
    """The room that a scope with this `risk` must have for failed caps, to raise more servers."""
    chance = float(failed_cap_chance(ratings, 0.0))
    before = risk.plus(extra_w[:-1], chance)
    after = before.plus(extra_w[-1:], chance)
    cover_w = max(after.deviations_w, after.whole_failures_w, extra_w.max() * (chance >= COMMON))
    # A cap that is found to have failed counts in full, and the cover for the rest stays.
    return float(chance * extra_w.sum() + cover_w + before.deviations_w)


def worst_hidden_w(one_w: Floats, all_w: Floats, squares: Floats, ratings: Ratings) -> Floats:
    """What unchecked caps could let through, from the largest gap, their sum and their squares."""
    failed = lasting_failed_cap_chance(ratings)
    likely_w = failed * all_w + SIGMAS * np.sqrt(failed * (1 - failed) * squares)
    worst_w: Floats = np.maximum(one_w, np.minimum(likely_w, all_w))
    return worst_w


def return_cover_w(view: SiteSnapshot, scope: int, launching: bool) -> float:
    """The room for a scope's paused and throttled jobs to come back, whose caps nothing shows."""
    hidden = (~view.run | view.throttled) & view.has_job & view.controlled & ~view.draws.capless
    hidden &= view.inventory.within(scope) & (launching or ~unlaunched(view))
    if not len(at := np.flatnonzero(hidden)):
        return 0.0
    inventory, draws = view.inventory, view.draws
    most_w = np.minimum(draws.high_w[at] + inventory.checkpoint_w[at], inventory.peak_w[at])
    gap_w = excess(most_w - draws.knee_w[at])
    gap_w *= 1 + view.run[at] * draws[at].share(view.cap_w[at])  # The bound has this part as well.
    sums = gap_w.max(keepdims=True), gap_w.sum(keepdims=True), (gap_w**2).sum(keepdims=True)
    return float(worst_hidden_w(*sums, view.ratings)[0])


def lasting_resume_cover_w(view: SiteSnapshot, scope: int, at: LeaseTime) -> float:
    """That room for one resume beside the silent servers, whose caps no reading will ever prove.

    It is 0 if no server is silent, or none is paused.
    """
    inside = view.inventory.within(scope)
    silent, paused = view.silent & inside, ~view.run & view.controlled & inside
    if not (silent.any() and len(servers := np.flatnonzero(paused))):
        return 0.0
    beyond_w = confirmed(view, at).terms.risk.beyond_w.values[silent]
    risk = RiskSums().plus(beyond_w, lasting_failed_cap_chance(view.ratings))
    extra_w = excess(view.draws.high_w[servers] - view.inventory.min_cap_w[servers])
    saving_w = float((extra_w + view.inventory.checkpoint_w[servers]).max())
    cover_w = cover_after_w(risk, extra_w.max(keepdims=True), view.ratings)
    return max(cover_w, risk.whole_failures_w + saving_w)


def launch_cover_w(view: SiteSnapshot, limit: PlainLimit, at: LeaseTime, alone: bool) -> float:
    """That room for the largest launch that is waiting and could fit, or 0 if none is.

    Resumes can go a few at a time, as earlier caps are proved. A gang is launched all at once.
    With `alone`, it is the room that will be needed once the scope's other caps have been proved.
    """
    scope = limit.scope
    if not len(servers := np.flatnonzero(unlaunched(view) & view.inventory.within(scope))):
        return 0.0
    draws, row = view.draws[servers], view.units.row[servers]
    rise_w = np.bincount(row, draws.running_w(draws.knee_w) - draws.rest_w)
    if not len(servers := servers[rise_w[row] <= launch_room_w(view, limit)]):
        return 0.0
    extra_w, row = unproved_w(view, servers, view.cap_w[servers]), view.units.row[servers]
    largest = row == row[np.bincount(row, extra_w)[row].argmax()]
    risk = RiskSums() if alone else RiskSums.of(confirmed(view, at).terms.risks, scope)
    gang_w = extra_w[largest]
    # Its servers elsewhere are raised in the same go, and so may come after all of these.
    if limit.rating and (view.units.row == row[largest][0]).sum() > len(gang_w):
        gang_w = np.append(gang_w, 0.0)
    return cover_after_w(risk, gang_w, view.ratings)
