"""The room that a plan leaves for jobs that have a turn under a long limit."""

from dataclasses import replace

import numpy as np

from wattlease.control.arrays import select
from wattlease.control.plan.levels import Levels, levels
from wattlease.control.servers.snapshot import SiteSnapshot


def with_uncapped_at_peak(view: SiteSnapshot) -> SiteSnapshot:
    """The view to plan from: a job that is to have no cap may want all that its servers can draw.

    Floors and offers keep the usual view, as they do for any job that runs free between events.
    """
    if not (uncapped := view.turns.uncapped).any():
        return view
    draws, peak_w = view.draws, view.inventory.peak_w
    low_w, high_w = (select(uncapped, peak_w, each_w) for each_w in (draws.low_w, draws.high_w))
    draws = replace(draws, low_w=low_w, high_w=high_w)
    return replace(view, draws=draws, envelope=replace(view.envelope, draws=draws))


def room_to_resume_w(view: SiteSnapshot, scope: int) -> float:
    """What the largest paused one needs beyond its own draw. Few of a gang's caps fail together.

    Its cap may turn out to have failed. On a small site that is more than a limit's slack, so its
    resume could otherwise wait for ever.
    """
    if not (waiting := view.turns.running & ~view.run).any():
        return 0.0
    inventory, units = view.inventory, view.units
    failed_w = units.sum_within((inventory.peak_w - inventory.min_cap_w) * waiting, scope)
    return float((failed_w / np.sqrt(units.size)).max())


def with_room_to_resume(present: Levels, view: SiteSnapshot) -> Levels:
    """The levels to plan for. Those of the real limit still say what must be cut, or may rise."""
    if not (room_w := room_to_resume_w(view, present.limit.scope)):
        return present
    lower = replace(present.limit, target_w=present.limit.target_w - room_w)
    return levels(lower, view, credit_j=present.credit_j)
