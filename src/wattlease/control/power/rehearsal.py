"""What the leader would do if every server were under control. None of it is a promise."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wattlease.control.power.admission import Admission
from wattlease.control.power.agenda import Agenda
from wattlease.control.power.firm_offers import FirmOffer
from wattlease.control.servers.draw_models import declared_swing, dips, floors_w
from wattlease.control.servers.inventory import Inventory
from wattlease.model.leases import NO_THROTTLE
from wattlease.model.spoken import watts


class WouldBeFirm(NamedTuple):
    firm: FirmOffer
    unmeasured_w: float
    """The part of the drop that rests on caps and throttles that have yet to be measured."""

    @classmethod
    def of(cls, as_it_stands: Admission, once_measured: Admission) -> "WouldBeFirm":
        firm = once_measured.offer()
        if (unmeasured_w := firm.drop_w - as_it_stands.offer().drop_w) < 1:
            return cls(firm, 0.0)
        caveat = f"{watts(unmeasured_w)} of this drop rests on caps and throttles not yet measured"
        return cls(firm._replace(limited_by=f"{firm.limited_by}; {caveat}"), unmeasured_w)


def has_shadow(inventory: Inventory, scope: int) -> bool:
    in_use = inventory.site.control is not None
    return in_use and bool((inventory.shadow & inventory.within(scope)).any())


def under_control(agenda: Agenda) -> Agenda:
    """At the moment of switching on. It takes the same readings, and no pass over the jobs."""
    snapshot = agenda.floor_cache.snapshot
    shadow, allocations = snapshot.inventory.shadow, snapshot.allocations.under_control()
    inventory, units = snapshot.inventory.under_control(), allocations.units
    # A job that is left alone counts at its servers' peak, since no cap would hold it.
    draws, seen, freed = snapshot.draws, snapshot.likely, allocations.left_alone
    freed = freed & ~allocations.full_speed
    low_w, high_w = np.maximum(
        declared_swing(snapshot.profiles, allocations), (seen.low_w, seen.high_w)
    )
    low_w, high_w = np.where(freed, (low_w, high_w), (draws.low_w, draws.high_w))
    share = allocations.least_share
    floor_w, dip = floors_w(inventory, share, allocations.least_w), dips(inventory, share)
    draws = replace(draws, low_w=low_w, high_w=high_w, floor_w=floor_w, dip=dip)
    view = replace(snapshot, inventory=inventory, allocations=allocations, units=units, draws=draws)
    kept_on = agenda.floor_cache.kept_on
    kept_on = None if kept_on is None else (kept_on & ~shadow) | allocations.drained
    return agenda.under(replace(agenda.floor_cache, snapshot=view, kept_on=kept_on))


def once_measured(agenda: Agenda) -> Agenda:
    """With every type's caps and throttle seen to do what the site file says."""
    snapshot = agenda.floor_cache.snapshot
    inventory, draws = snapshot.inventory.with_throttles_as_rated(), snapshot.draws
    gives = snapshot.inventory.untried & (snapshot.flags & NO_THROTTLE == 0) & ~draws.blind
    left = np.where(gives, snapshot.allocations.unsliced_share, draws.left)
    draws = replace(draws, left=left, dip=dips(inventory, snapshot.allocations.least_share))
    view = replace(snapshot, inventory=inventory, draws=draws)
    return agenda.under(replace(agenda.floor_cache, snapshot=view))
