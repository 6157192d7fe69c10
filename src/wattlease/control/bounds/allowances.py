"""How much is allowed for chance: for jobs' swings, and for meters' errors."""

import numpy as np

from wattlease.control.arrays import Floats, sum_by
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.units import Units
from wattlease.model.timing import Ratings

SIGMAS = 4.0
"""Random effects are covered to this many standard deviations, or by their plain sum if less."""
METER_SIGMAS = 3.0
AVERAGED_READINGS = 9
"""A server's level rests on about this many readings, which thins its meter's noise."""
OVERHEAD_ERROR = 0.01
"""The overhead is a difference of two large readings, so it is off by this share of the load."""


def chance_cover_w(plain_w: Floats | float, variance: Floats | float) -> Floats:
    """Cover for independent random rises: by their variance, but no more than all at once."""
    return np.minimum(plain_w, SIGMAS * np.sqrt(variance))


def swing_margin_w(swings_w: Floats) -> float:
    """Cover for jobs that swing by these amounts, each in its own phase."""
    return float(chance_cover_w(swings_w.sum(), (swings_w * swings_w).sum()))


def swings_within_w(view: SiteSnapshot, swings_w: Floats, scope: int) -> float:
    """The same in one scope, from each unit's whole swing."""
    units, share = view.units, view.units.share_within(scope)
    if units.cross(scope):  # Such a unit may be capped on one side, and swing on the other.
        inside_w = units.sum_within(view.swing_w, scope)
        share = np.maximum(share, inside_w / np.maximum(view.job_swing_w, 1))
    return swing_margin_w(swings_w * share)


def swing_margins_w(swing_w: Floats, units: Units) -> Floats:
    """The same for each hall, and then for the site, from each server's swing."""
    swings_w, hall = units.sum_in_halls(swing_w)
    sums = (sum_by(hall, each, units.scopes.halls) for each in (swings_w, swings_w * swings_w))
    whole_w = swings_w if units.parts is units else units.sum(swing_w)
    return np.append(chance_cover_w(*sums), swing_margin_w(whole_w))


def meter_deviation(ratings: Ratings, readings: int = AVERAGED_READINGS) -> float:
    """Of one meter's error, as a share of what it reads. Its bias is uniform."""
    return float(np.sqrt(ratings.meter_bias**2 / 3 + ratings.meter_noise**2 / readings))


def meter_margin_w(view: SiteSnapshot, level_w: Floats, scope: int) -> float:
    """Cover for the error of a scope's meters, if its servers are at these levels."""
    size_w = np.sqrt(view.inventory.total(level_w * level_w, scope))
    return float(METER_SIGMAS * meter_deviation(view.ratings) * size_w)


def overhead_margin_w(fallen_w: float) -> float:
    """Cover for an overhead that was measured when the servers drew this much more."""
    return OVERHEAD_ERROR * max(fallen_w, 0.0)
