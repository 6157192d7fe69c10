"""How far the true load can be from its estimate, on servers whose meters say nothing."""

import numpy as np

from wattlease.control.arrays import Floats, largest_sum
from wattlease.control.bounds.readings import FRESH_RENEWALS
from wattlease.control.limits import BASELINE_S
from wattlease.control.metering.history import History
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import LOOK_BACK_S


def server_doubts_w(snapshot: SiteSnapshot) -> tuple[Floats, Floats]:
    """By server: how far under its estimate it may be, and how far over.

    One that is not heard may have lost its job or its power, or its cap may have failed.
    """
    envelope, inventory = snapshot.envelope, snapshot.inventory
    standing, timing = envelope.standing, inventory.site.timing
    heard = standing.heard > snapshot.now - FRESH_RENEWALS * timing.renew_s - timing.relay_s
    unseen = ~(heard & ~standing.off) | snapshot.draws.blind | envelope.changes.unmoved
    unseen |= envelope.verified & ~envelope.metered
    at = np.flatnonzero(unseen & ~envelope.dark)
    under_w, over_w = np.zeros((2, inventory.count), np.float32)
    lit = (heard & ~standing.off)[at] | envelope.server_table.switches.lately_on(at, snapshot.now)
    least_w = np.where(lit, inventory.idle_w[at], inventory.off_w[at])
    under_w[at] = np.maximum(snapshot.estimate_w[at] - least_w, 0)
    most_w = np.maximum(envelope.top_w[at], inventory.idle_w[at])
    over_w[at] = np.maximum(most_w - snapshot.estimate_w[at], 0)
    return under_w, over_w


def scope_doubts_w(snapshot: SiteSnapshot) -> Floats:
    """Those two as rows, each an array by scope. A site meter leaves the site none."""
    doubts_w = np.array(
        [snapshot.inventory.by_scope(each_w) for each_w in server_doubts_w(snapshot)]
    )
    if snapshot.inventory.site_metered and not snapshot.meter_fault:
        doubts_w[:, WHOLE_SITE] = 0
    return doubts_w


def vouch_for_the_unheard(history: History, snapshot: SiteSnapshot) -> None:
    """Servers that answer again say how low they can have been, so no offer waits for 10 s more."""
    inventory, envelope = snapshot.inventory, snapshot.envelope
    age_s = (LOOK_BACK_S - BASELINE_S) / 2
    heard = envelope.standing.heard > snapshot.now - age_s
    trusted = heard & ~(snapshot.draws.blind | envelope.changes.unmoved)
    least_w = inventory.by_scope(envelope.server_table.readings["least_w"] * trusted)
    until_s = snapshot.calendar_s - age_s
    for spans, each_w in zip(history.free, least_w.tolist(), strict=True):
        spans.vouch(snapshot.calendar_s - LOOK_BACK_S + age_s, until_s, each_w)


def explained_w(snapshot: SiteSnapshot, scope: int) -> float:
    """The doubt that the usual budget's silent servers can leave, and those out of service."""
    inventory = snapshot.inventory
    most_w = inventory.peak_w * inventory.within(scope)
    budget_w = largest_sum(most_w, max(inventory.few, 1))
    if not (withdrawn := snapshot.allocations.withdrawn).any():
        return budget_w
    return budget_w + inventory.total(server_doubts_w(snapshot)[0] * withdrawn, scope)
