"""The stores' room that no promise counts on. Only a job's first checkpoint takes more of it."""

import numpy as np

from wattlease.control.power.agenda import Agenda


def unpromised_gb(agenda: Agenda) -> float:
    """Infinite if no job is to be parked, since a save that finds no room then harms nobody."""
    units = agenda.floor_cache.snapshot.units
    parked = np.zeros(units.count, bool)
    for need in agenda.needs:
        parked[need.rows(units)] = True
    if not parked.any():
        return np.inf
    return agenda.floor_cache.rates.room_gb - float(units.checkpoint_gb[parked].sum())
