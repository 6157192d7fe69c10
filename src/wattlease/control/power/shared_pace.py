"""How events share the pace at which a site with `ramp_mw_per_min` may fall.

A *steep* event asks for more than that pace gives by its deadline, and its drop comes on top of the
limit. Every other event is *gentle*. The falls of gentle events in different halls or racks add up
at the site's meter, so they take turns, the first due first. One that would find too little of the
pace left before its deadline is refused, unless it is a mandatory order.
"""

from collections.abc import Iterable, Iterator
from itertools import takewhile
from typing import NamedTuple

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, excess
from wattlease.control.limits import EARLY_S, Limit
from wattlease.control.power.floor_cache import most_w
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.snapshot import SiteSnapshot


class OwedFall(NamedTuple):
    """How far a limit's scope has to fall, and the time that is left for that."""

    limit: Limit
    fall_w: float
    left_s: float


def gentle_w(limit: Limit, view: SiteSnapshot) -> float:
    """The largest drop that is not steep, with as much time as this limit was given."""
    time_s = limit.due + EARLY_S - limit.start + limit.notice_s
    time_s = time_s if limit.amended_s is None else limit.amended_s
    return limit.shed_w + ramp_limit.fall_pace_w_per_s(view.inventory.site) * time_s


def is_steep(limit: Limit, view: SiteSnapshot) -> bool:
    """Whether its own deadline is still to come, and may demand more than the usual pace."""
    drop_w = limit.baseline_w - limit.target_w
    return view.now < limit.due and (limit.moving or drop_w > gentle_w(limit, view))


def at_the_meter_w(falls: Iterable[OwedFall]) -> float:
    """What these falls add up to. A rack's counts toward its hall's, and a hall's the site's."""
    deepest_w: dict[tuple[int, int], float] = {}
    for limit, fall_w, _ in falls:
        place = limit.outer, limit.scope
        deepest_w[place] = max(fall_w, deepest_w.get(place, 0.0))
    site_w, halls_w = deepest_w.pop((WHOLE_SITE, WHOLE_SITE), 0.0), 0.0
    for hall in {outer for outer, _ in deepest_w}:
        own_w = deepest_w.pop((hall, hall), 0.0)
        halls_w += max(own_w, sum(x for (outer, _), x in deepest_w.items() if outer == hall))
    return max(site_w, halls_w)


def elsewhere_w(limit: Limit, falls: Iterable[OwedFall]) -> float:
    """The same, for those that have no server in common with this limit."""
    around = {limit.scope, limit.outer, WHOLE_SITE}
    apart = (x for x in falls if x.limit.scope not in around and x.limit.outer != limit.scope)
    return 0.0 if limit.scope == WHOLE_SITE else at_the_meter_w(apart)


def lapsing_w(view: SiteSnapshot) -> Floats:
    """By server: the most that a silent one falls as its lease ends."""
    return excess(view.top_w - view.envelope.leaseless_w) * view.silent


def lapsing_elsewhere_w(limit: Limit, within_s: float, view: SiteSnapshot) -> float:
    """What silent servers outside its scope will take of the pace, as their leases end.

    The part of the limit that is never planned for has room for those within the fault budget.
    """
    graces = view.envelope.server_table.graces
    if graces is None or view.silent.sum() <= view.inventory.silent_budget:
        return 0.0
    ending = (graces.extra_s > 0) & (graces.extra_s <= within_s)
    return float(lapsing_w(view)[ending & ~view.inventory.within(limit.scope)].sum())


def take_turns(falls: list[OwedFall], pace_w: float, step_s: float) -> Iterator[float]:
    """For each of these, which are first due first: how much of a fall it may leave for later.

    They are as they stood `step_s` ago. If the usual pace is too slow for some deadline, those that
    are due by then go at the slowest even pace that meets it.
    """
    falls = [x._replace(fall_w=x.fall_w * (x.left_s > 0)) for x in falls]
    later_w, hurried_w = [0.0] * len(falls), pace_w
    for place in reversed(range(len(falls))):
        left_s, owed_w = falls[place].left_s, at_the_meter_w(falls[: place + 1])
        hurried_w = max(hurried_w, owed_w / max(left_s + step_s, 1e-9))
        later_w[place] = hurried_w * left_s
    for place, its in enumerate(falls):
        rooms_w = (
            later_w[last] - elsewhere_w(its.limit, falls[: last + 1])
            for last in range(place, len(falls))
        )
        yield (room_w := max(min(rooms_w), 0.0))
        falls[place] = its._replace(fall_w=min(its.fall_w, room_w))


class SparePace:
    """What the gentle events that have been promised leave of the pace, for one request.

    It goes by their logged terms, and so a new leader gives the same answer. Each is taken to fall
    at the usual pace until its deadline. Its glide truly ends one lead sooner, but what has just
    fallen is still inside the meter's minute.
    """

    def __init__(self, asked: Limit, promised: list[Limit], view: SiteSnapshot) -> None:
        """`promised` is first due first."""
        self._asked, self._view = asked, view
        self._falls: list[OwedFall] = []
        if ramp_limit.has_minute_limit(site := view.inventory.site):
            self._pace_w = ramp_limit.fall_pace_w_per_s(site)
            horizon = view.now + most_w(view, WHOLE_SITE) / self._pace_w
            near = takewhile(lambda x: x.due < horizon, promised)
            self._falls = [self._owed(x) for x in near if not is_steep(x, view)]

    def is_too_little_for(self, drop_w: float) -> bool:
        """Whether the request would be gentle with this drop, and the pace could not give it."""
        return self.drop_w() < drop_w <= gentle_w(self._asked, self._view)

    def drop_w(self, after_s: float = 0.0) -> float:
        """The largest gentle drop that fits, if it is asked for `after_s` from now."""
        asked, room_w, begun_w = self._asked, NEVER, 0.0
        if asked.mandatory or not ramp_limit.has_minute_limit(self._view.inventory.site):
            return room_w
        held = [x for x in self._falls if x.left_s <= 0]
        own = OwedFall(asked, 0.0, asked.due - self._view.now)
        falls = sorted([*self._falls, own], key=lambda x: x.left_s)
        for count, last in enumerate(falls[len(held) :], len(held) + 1):
            paced_w = at_the_meter_w(held) + self._pace_w * last.left_s
            # What no longer fits before a deadline has fallen already.
            begun_w = max(begun_w, at_the_meter_w(falls[:count]) - paced_w)
            others_w = elsewhere_w(asked, falls[:count])
            others_w += lapsing_elsewhere_w(asked, last.left_s, self._view)
            if last.left_s >= own.left_s and others_w > elsewhere_w(asked, held):
                room_w = min(room_w, paced_w + begun_w - others_w)
        grown_w = self._owed(asked).fall_w - max(asked.baseline_w - asked.lowest_w, 0.0)
        return max(room_w - grown_w - self._pace_w * after_s, 0.0)

    def _owed(self, limit: Limit) -> OwedFall:
        """Its target is fixed, so load that has come since its baseline has to fall too."""
        view = self._view
        load_w = max(limit.baseline_w, view.inventory.total(view.estimate_w, limit.scope))
        return OwedFall(limit, max(load_w - limit.lowest_w, 0.0), limit.due - view.now)
