"""A plan held ready: jobs ranked for pausing, kept in the relays, and set off by one number.

An event's id chooses how it is used, so that one cluster can compare the ways. With `level-` the
ladder is all that is sent until the next round. With `trigger-` it is a first shot, fired before
the quorum check and admission, and the leader's own plan follows at once.
"""

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, largest_sum
from wattlease.control.inventory import WHOLE_SITE
from wattlease.control.office import Office
from wattlease.control.picture import Picture
from wattlease.model.api import EventRequest
from wattlease.model.leases import UNRANKED
from wattlease.model.site import TARGET_SLACK
from wattlease.model.timing import LeaseTime

REFRESH_S = 1.0
KNOTS = 6


class Ladder:
    def __init__(self, office: Office) -> None:
        self._office = office
        self._built_at = LONG_AGO
        self._rung: Ints = np.full(office.inventory.count, UNRANKED, np.uint32)
        self._firm_w: Floats = np.zeros(0)
        """The drop from pausing each rung and those below it, if the worst servers are silent."""
        self._baseline_w = self._offer_w = 0.0

    def refresh(self, picture: Picture) -> None:
        office, inventory, gangs = self._office, self._office.inventory, picture.gangs
        if office.limits or picture.now < self._built_at + REFRESH_S:
            return
        self._built_at = picture.now
        roster = picture.roster
        pauses = picture.controlled & roster.pausable & picture.run & (roster.pause_s == 0)
        each_w = (picture.draws.level_w(picture.cap_w, picture.run) - inventory.idle_w) * pauses
        saved_w = gangs.sum(each_w)
        jobs = np.flatnonzero(saved_w > 0)
        value = (roster.weight[gangs.heads] * gangs.size)[jobs]
        jobs = jobs[np.argsort(value / saved_w[jobs], kind="stable")]
        rungs = np.full(gangs.count + 1, UNRANKED, np.uint32)
        rungs[jobs] = np.arange(len(jobs))
        self._rung = np.where(pauses, rungs[gangs.row], np.uint32(UNRANKED))
        knots = np.linspace(0, 1, KNOTS) ** 2 * len(jobs)
        budget = inventory.silent_budget - int(picture.silent.sum())
        cover_w = [largest_sum(each_w[self._rung < knot], budget) for knot in knots]
        firm_w = np.cumsum(saved_w[jobs]) - np.interp(np.arange(len(jobs)), knots, cover_w)
        self._firm_w = np.maximum.accumulate(firm_w)
        self._baseline_w = office.baseline_w(picture, WHOLE_SITE)
        self._offer_w, _ = office.admission(picture).offer(WHOLE_SITE, 1.0, self._baseline_w)
        office.grants.keep_ladder(self._rung)

    def fire(self, request: EventRequest, now: LeaseTime) -> bool:
        """Pause enough for an event that caps would be too slow for. False if nothing was sent."""
        office, site = self._office, self._office.inventory.site
        fresh = now < self._built_at + 2 * REFRESH_S and not office.limits
        if not fresh or request.hall is not None or request.id in office.ledger.state.events:
            return False
        start = office.clock.lease_time(request.start) if request.start else now
        left_s = start + request.deadline_s - now
        target_w = (request.limit_mw or 0) * 1e6 or self._baseline_w - (request.drop_mw or 0) * 1e6
        drop_w = self._baseline_w - target_w
        urgent = 0 < left_s < site.timing.reach_s + site.ratings.cap_settle_s
        needed_w = drop_w - target_w * TARGET_SLACK / 2
        if not urgent or needed_w <= 0 or drop_w > self._offer_w:
            return False
        self._built_at = LONG_AGO
        fleet, level = office.fleet, int(np.searchsorted(self._firm_w, needed_w)) + 1
        office.grants.send_level(level, fleet.table_number + 1)
        servers = np.flatnonzero(self._rung < level)
        stay_w = np.minimum(fleet.cap_w[servers], office.inventory.min_cap_w[servers])
        fleet.order(servers, stay_w, np.zeros(len(servers), bool), now)
        return bool(len(servers))
