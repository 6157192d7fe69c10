"""Over how long `wattlease release` must spread, if a whole site runs it at once."""

from math import sqrt

from wattlease.control import ramp_limit
from wattlease.control.servers.inventory import Inventory

DEVIATIONS = 4.0
"""Each server picks its moment by chance, so some seconds get this much more than their share."""


def release_spread_s(inventory: Inventory) -> float:
    rises_w = inventory.peak_w - inventory.idle_w
    total_w, largest_w = float(rises_w.sum()), float(rises_w.max(initial=0.0))
    # A second with a mean rise of m has a variance of at most m * largest_w. Solve for that mean.
    half = DEVIATIONS / 2 * sqrt(largest_w)
    return total_w / (sqrt(half**2 + ramp_limit.top_pace_w_per_s(inventory.site)) - half) ** 2
