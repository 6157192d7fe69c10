"""Keeping scopes under their ratings. A rating is a limit that never ends.

A site can have thousands, and each limit costs the planner many passes over all the servers. So
every round sums all the ratings at once, and does for each the least that keeps it:

| its servers, with the jobs that they have        | what is done                             |
| ------------------------------------------------ | ---------------------------------------- |
| fit even at their peaks                          | nothing                                  |
| fit a little over what their jobs usually draw   | they are capped there, which slows none  |
| may not fit                                      | the planner gets a limit for it          |
| may not fit, and the planner has its most        | fixed caps share the rating out evenly   |

A job is in these sums from when it is placed, so no raise for it can come before its limit.
"""

from collections.abc import Sequence

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Mask, select
from wattlease.control.budgets import PlainLimit
from wattlease.control.limits import REACHED, Limit, most_unrecorded
from wattlease.control.plan.levels import FULL_SLACK_HOLD_S
from wattlease.control.plan.lowering import LOOSE
from wattlease.control.power.load import Arrival
from wattlease.control.power.moving_limits import HORIZON_S
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.lever import speed_floor
from wattlease.model.site import TARGET_SLACK
from wattlease.model.spoken import watts
from wattlease.model.timing import LeaseTime
from wattlease.model.tree import RATING_OF

HEADROOM = 1.08
"""Under a cap this far over its usual peak, a job's readings show that nothing holds it back."""
STICKINESS = 0.03
"""Another rating takes its place with the planner only if it is this much more overloaded."""
PART = 2 * 10**6
"""No part of an event has this place, so no event's limit has the identity of a rating's."""


def limit_of(inventory: Inventory, rating: int, since: LeaseTime) -> Limit:
    """Power may pass a target by a little, so the target lies that far under the rating."""
    scope, rating_w = inventory.rated.scopes[rating], float(inventory.rated.rating_w[rating])
    name, target_w = inventory.scopes.names(scope).name, rating_w / (1 + TARGET_SLACK)
    times = since, since, since + HORIZON_S
    return Limit(
        f"{RATING_OF}{name}", 0, scope, target_w, target_w, *times, PART, moving=True, rating=True
    )


class RatingKeeper:
    def __init__(self, inventory: Inventory, now: LeaseTime) -> None:
        self._since = now - FULL_SLACK_HOLD_S
        self._inventory, self._rated = inventory, inventory.rated
        self._tight = self._planned = np.zeros(len(self._rated.scopes), bool)
        """By rating: it may bind, and the planner has its limit."""
        self._recorded = np.array([*map(inventory.scopes.is_recorded, self._rated.scopes)], bool)
        self.limits: list[Limit] = []
        self.most_cap_w: Floats | None = None
        """By server: the highest cap that the ratings with no limit allow, if there are any."""

    def follow(self, view: SiteSnapshot) -> None:
        if not (rated := self._rated):
            return
        inventory, capless = self._inventory, view.draws.capless
        usual_w = np.maximum(np.ceil(HEADROOM * view.draws.high_w), view.least_cap_w)
        usual_w = select(capless, inventory.peak_w, np.minimum(usual_w, inventory.peak_w))
        vacant_w = np.maximum(view.top_w, view.estimate_w)
        peaks_w = select(view.has_job | capless, inventory.peak_w, view.top_cap_w)
        within_reach = rated.totals(peaks_w) > rated.rating_w
        busy_w = np.maximum(np.minimum(LOOSE * usual_w, inventory.peak_w), vacant_w)
        need = rated.totals(select(view.has_job, busy_w, vacant_w)) / rated.rating_w
        self._tight = tight = within_reach & (need > 1)
        planned = self._chosen(need * tight)
        if (planned != self._planned).any():
            self._planned = planned
            self.limits = [
                limit_of(inventory, x, self._since) for x in np.flatnonzero(planned).tolist()
            ]
        self.most_cap_w = None
        if (unplanned := within_reach & ~planned).any():
            cap_w = select(rated.under(unplanned) & view.has_job, usual_w, inventory.peak_w)
            self.most_cap_w = np.minimum(cap_w, self._even_caps_w(view, tight & ~planned))

    def _chosen(self, need: Floats) -> Mask:
        """Every feed and hall, and as many of the neediest rows and racks as a round can afford.

        One that holds jobs back keeps its place, since the change to fixed caps is not paced.
        """
        binds = self._planned & (need > LOOSE * HEADROOM)
        rank = np.where(binds, NEVER, need + STICKINESS * self._planned)
        chosen, others = (need > 0) & self._recorded, np.flatnonzero((need > 0) & ~self._recorded)
        most = most_unrecorded(self._inventory.count)
        chosen[others[np.argsort(-rank[others], kind="stable")[:most]]] = True
        return chosen

    def _even_caps_w(self, view: SiteSnapshot, ratings: Mask) -> Floats:
        """Caps that keep these ratings whatever starts, since an empty server has its share too."""
        rated, peak_w = self._rated, view.inventory.peak_w
        if not ratings.any():
            return peak_w
        least_w = select(view.draws.capless, peak_w, view.least_cap_w)
        spare_w = rated.rating_w / (1 + TARGET_SLACK) - rated.totals(least_w)
        share = np.where(ratings, spare_w / rated.totals(peak_w - least_w).clip(1), 1.0)
        return np.floor(least_w + rated.least(share).clip(0, 1) * (peak_w - least_w))

    def may_slow(self, view: SiteSnapshot) -> Mask:
        """The servers of the jobs that a rating may be holding back."""
        return _with_their_jobs(view, self._rated.under(self._tight))

    def for_promises(self, holding: Mask, limits: list[PlainLimit]) -> Mask:
        """Those of these halls that a promise holds down. Under a rating, seconds are free."""
        if not (self.limits or self.most_cap_w is not None):
            return holding
        halls = self._inventory.scopes.halls_of({x.scope for x in limits if not x.rating})
        return holding & [hall in halls for hall in range(len(holding))]

    def still_to_rise_w(self, view: SiteSnapshot, waiting_w: Floats) -> Floats:
        """Without the raises that wait where power has come as far back as a rating lets it."""
        if not self.limits:
            return waiting_w
        rated, one_w = self._rated, float(view.inventory.peak_w.max())
        reached = rated.totals(view.estimate_w) + one_w >= REACHED * rated.rating_w
        full = rated.under(reached & self._planned)
        return waiting_w * ~(full | _with_their_jobs(view, full))


def unsafe(view: SiteSnapshot) -> list[tuple[Limit, str]]:
    """The ratings that no cap can keep, because of jobs that must stay fast or of shadow mode."""
    if not (rated := view.inventory.rated):
        return []
    totals_w = rated.totals(_safe_w(view))
    return [
        (
            limit_of(view.inventory, x, view.now),
            f"the lowest caps allowed come to {watts(totals_w[x])}",
        )
        for x in np.flatnonzero(totals_w > rated.rating_w).tolist()
    ]


def overloaded(
    view: SiteSnapshot, arrivals: Sequence[Arrival], let_in: Sequence[Arrival]
) -> Limit | None:
    """A rating that these jobs would make unsafe, beside those that have been let in already."""
    inventory, rated = view.inventory, view.inventory.rated
    if not (rated and any(x.spec.full_speed or x.spec.least_speed for x in arrivals)):
        return None
    safe_w, totals_w = _safe_w(view), []
    for jobs in (let_in, arrivals):
        for job in jobs:
            floor_w = (
                NEVER if job.spec.full_speed else speed_floor(job.spec, inventory.site).level_w
            )
            at = job.servers
            safe_w[at] = np.maximum(safe_w[at], np.minimum(floor_w, inventory.peak_w[at]))
        totals_w.append(rated.totals(safe_w))
    over = np.flatnonzero(totals_w[1] > np.maximum(totals_w[0], rated.rating_w))
    return limit_of(inventory, int(over[0]), view.now) if len(over) else None


def _with_their_jobs(view: SiteSnapshot, servers: Mask) -> Mask:
    """Every server of the jobs that are on these. A gang waits for the slowest of its servers."""
    return view.units.servers(view.units.tally(servers) > 0)


def _safe_w(view: SiteSnapshot) -> Floats:
    return np.maximum(view.safe_cap_w, view.least_cap_w)
