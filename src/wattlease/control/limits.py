"""A commitment on the leader's own clock, and the levels that keep it."""

from dataclasses import dataclass

import numpy as np

from wattlease.control.inventory import WHOLE_SITE
from wattlease.control.picture import Picture
from wattlease.model.site import TARGET_SLACK
from wattlease.model.timing import LeaseTime, Ratings, Timing

FULL_SLACK_HOLD_S = 30.0
AIM_UNDER = 0.008
"""The aim lies this share of the drop under the target, so that delivery is not short of 100%."""
REPAY_S = 3.0


def lead_s(timing: Timing, ratings: Ratings) -> float:
    """How early shedding begins: enough for failovers, and then for silent servers to cap."""
    return 4 * timing.failover_s + timing.reach_s + timing.self_cap_s(ratings)


def quick_s(timing: Timing, ratings: Ratings) -> float:
    """How long caps take to be ordered and to settle."""
    return timing.reach_s + ratings.cap_settle_s


@dataclass
class Limit:
    id: str
    scope: int
    target_w: float
    baseline_w: float
    start: LeaseTime
    due: LeaseTime
    end: LeaseTime
    early: bool = False
    """It is within its lead, but can wait: shedding before its start is needless."""
    least_end: LeaseTime | None = None
    credit_j: float = 0.0
    """The energy by which the window so far has been under the aim."""

    def covers(self, hall: int) -> bool:
        return self.scope in (WHOLE_SITE, hall)


@dataclass
class Levels:
    limit: Limit
    at: LeaseTime
    """From when they apply."""
    aim_w: float
    owed_w: float
    """The part of the aim, 0 or less, that makes up for earlier excess."""
    band_w: float
    """A miss of the aim that is not worth an order."""
    rise_w: float
    """No raise may take the worst case above this."""
    ceiling_w: float
    """A worst case above this is cut by the quickest means."""
    top_w: float
    """A level above this could break the promise."""


def levels(limit: Limit, picture: Picture) -> Levels:
    scope, hold_s = limit.scope, max(limit.end - limit.due, 1e-3)
    meter_w = picture.meter_margin_w(picture.draws.level_w(picture.cap_w, picture.run), scope)
    swing_w = picture.swing_margin_w(picture.job_swing_w, scope)
    unaveraged = np.minimum(picture.job_period_s / (2 * hold_s), 1)
    lasting_w = picture.swing_margin_w(picture.job_swing_w * unaveraged, scope)
    under_w = max(AIM_UNDER * (limit.baseline_w - limit.target_w), 0.0005 * limit.target_w)
    band_w = max(under_w / 3, meter_w / 2)
    top_w = limit.target_w * (1 + TARGET_SLACK) - swing_w - meter_w
    aim_w = min(limit.target_w - under_w - meter_w - lasting_w, top_w - 2 * band_w)
    # A short window has no time to make up for starting above the target.
    slack_w = (top_w - aim_w) * min(hold_s / FULL_SLACK_HOLD_S, 1)
    ceiling_w = max(aim_w + max(slack_w, 2 * band_w), min(limit.target_w - meter_w, top_w))
    rise_w = aim_w + float(np.clip(limit.credit_j / REPAY_S, band_w, ceiling_w - aim_w - band_w))
    owed_w = float(np.clip(limit.credit_j / REPAY_S + band_w, aim_w - top_w, 0))
    at = max(limit.due, picture.now)
    return Levels(limit, at, aim_w + owed_w, owed_w, band_w, rise_w, ceiling_w, top_w)
