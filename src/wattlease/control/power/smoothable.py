"""The footprint of smoothing, which may cap a job at any time and for as long as it runs.

Any job may turn out to swing, whatever it has declared, and one more job can narrow what all the
others are allowed. So only its size shows that a job will never be smoothed.
"""

from dataclasses import replace

import numpy as np

from wattlease.control.arrays import NEVER, Mask, excess
from wattlease.control.groups import Groups
from wattlease.control.power.load import Load
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.smoothing.allowance import least_allowed_w


def with_no_smoothed_job_ending(load: Load, inventory: Inventory) -> Load:
    """A time limit stands still under any cap. A rating may cap a job for ever too."""
    if not (inventory.site.smooth or inventory.rated):
        return load
    stays = load.units.servers(load.units.tally(inventory.rated.servers) > 0)
    if inventory.site.smooth:
        stays |= _is_large_enough(load.units, inventory)
    stays &= ~load.full_speed
    return replace(load, ends_at=np.where(stays, NEVER, load.ends_at))


def smoothable_w(snapshot: SiteSnapshot) -> float:
    """What smoothing may still take from the load, by holding each job at its trough."""
    if not snapshot.inventory.site.smooth:
        return 0.0
    draws = snapshot.draws
    lowest_w = draws.occupied_w(np.maximum(draws.low_w, snapshot.least_cap_w), snapshot.staying)
    large = _is_large_enough(snapshot.units, snapshot.inventory)
    return float(excess(snapshot.staying_w - lowest_w)[large].sum(dtype=float))


def _is_large_enough(units: Groups, inventory: Inventory) -> Mask:
    """By server: whether its job could swing by more than the least that is ever allowed."""
    widest_w = units.sum(inventory.peak_w - inventory.idle_w)
    return units.servers(widest_w > least_allowed_w(inventory.site))
