"""The book of falls: how commitments share the pace that `ramp_mw_per_min` allows.

A *steep* commitment asks for more than that pace gives by its deadline, and its drop comes on top
of the limit. Every other is *gentle*. All the rest that commitments take adds up at the site's
meter: gentle drops, and what any drop costs a job's servers in other halls. So those falls take
turns, the first due first. An event that would find too little of the pace is refused, unless it is
a mandatory order.
"""

from collections.abc import Iterable, Iterator
from functools import cached_property
from itertools import takewhile
from typing import NamedTuple

from wattlease.control import ramp_limit
from wattlease.control.arrays import NEVER, Floats, excess
from wattlease.control.limits import EARLY_S, Limit
from wattlease.control.plan.levels import levels
from wattlease.control.plan.shedding import Shed
from wattlease.control.power.depths import Depths
from wattlease.control.power.floor_cache import most_w
from wattlease.control.scopes import WHOLE_SITE, Scopes
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.minute_ramp import MINUTE_S
from wattlease.model.tree import added_up


class OwedFall(NamedTuple):
    """How far the site's meter has to fall for a limit, and the time that is left for that."""

    limit: Limit
    fall_w: float
    left_s: float


def gentle_w(limit: Limit, view: SiteSnapshot) -> float:
    """The largest drop that is not steep, with as much time as this limit was given."""
    time_s = limit.due + EARLY_S - limit.start + limit.notice_s
    time_s = time_s if limit.amended_s is None else limit.amended_s
    return _others_part_w(limit) + ramp_limit.fall_pace_w_per_s(view.inventory.site) * time_s


def _others_part_w(limit: Limit) -> float:
    """The part of its drop that other terms asked for, and that so cannot make it steep."""
    return max(limit.shed_w, limit.stacked_w)


def _asks_steeply(limit: Limit, view: SiteSnapshot) -> bool:
    return limit.baseline_w - limit.target_w > gentle_w(limit, view)


def is_steep(limit: Limit, view: SiteSnapshot) -> bool:
    """Whether its own deadline is still to come, and may demand more than the usual pace."""
    return view.now < limit.due and _asks_steeply(limit, view)


def turn_takers(limits: list[Limit]) -> list[Limit]:
    """These, first due first, less the steps between a standing limit's first two and its last.

    Each standing limit may have 32 steps to come, and the work of taking turns grows as a cube.
    """
    steps: dict[str, list[Limit]] = {}
    for limit in (x for x in limits if x.moving):
        steps.setdefault(limit.id, []).append(limit)
    between = {x.identity for its in steps.values() for x in its[2:-1]}
    return [x for x in limits if x.identity not in between]


def at_the_meter_w(falls: Iterable[OwedFall], scopes: Scopes) -> float:
    """What these falls add up to. A rack's counts toward its hall's, and a hall's the site's."""
    deepest_w: dict[int, float] = {}
    for limit, fall_w, _ in falls:
        deepest_w[limit.scope] = max(fall_w, deepest_w.get(limit.scope, 0.0))
    around = {x: [outer for outer in deepest_w if scopes.lies_in(x, outer)] for x in deepest_w}
    return added_up(deepest_w, around.__getitem__)


def elsewhere_w(limit: Limit, falls: Iterable[OwedFall], scopes: Scopes) -> float:
    """The same, for those whose scopes neither lie in this limit's nor have all of it."""
    return at_the_meter_w((x for x in falls if not scopes.nest(limit.scope, x.limit.scope)), scopes)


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


def take_turns(
    falls: list[OwedFall], pace_w: float, step_s: float, scopes: Scopes
) -> Iterator[float]:
    """For each of these, which are first due first: how much of a fall it may leave for later.

    They are as they stood `step_s` ago. If the usual pace is too slow for some deadline, those that
    are due by then go at the slowest even pace that meets it.
    """
    falls = [x._replace(fall_w=x.fall_w * (x.left_s > 0)) for x in falls]
    later_w, hurried_w = [0.0] * len(falls), pace_w
    for place in reversed(range(len(falls))):
        left_s, owed_w = falls[place].left_s, at_the_meter_w(falls[: place + 1], scopes)
        hurried_w = max(hurried_w, owed_w / max(left_s + step_s, 1e-9))
        later_w[place] = hurried_w * left_s
    for place, its in enumerate(falls):
        rooms_w = (
            later_w[last] - elsewhere_w(its.limit, falls[: last + 1], scopes)
            for last in range(place, len(falls))
        )
        yield (room_w := max(min(rooms_w), 0.0))
        falls[place] = its._replace(fall_w=min(its.fall_w, room_w))


def next_minute_w(falls: list[OwedFall], pace_w: float, scopes: Scopes) -> float:
    """How much of these, which are first due first, cannot be left until a minute from now."""
    owed_w = (
        at_the_meter_w(falls[: place + 1], scopes) - pace_w * max(its.left_s - MINUTE_S, 0.0)
        for place, its in enumerate(falls)
    )
    return max(0.0, *owed_w) if falls else 0.0


class SparePace:
    """What the commitments that have been promised leave of the pace, for one request.

    It goes by their logged terms, and so a new leader gives the same answer. Each is taken to fall
    at the usual pace until its deadline. Its glide truly ends one lead sooner, but what has just
    fallen is still inside the meter's minute.

    A request may take up to a usual step beyond its own drop without asking for room. That comes
    out of the part of the limit which is never planned for.
    """

    def __init__(self, asked: Limit, promised: Iterable[Limit], depths: Depths) -> None:
        """`promised` is first due first."""
        self._asked, self._promised, self._depths = asked, promised, depths
        self._view = view = depths.floor_cache.snapshot
        self._site = site = view.inventory.site
        self._scopes = view.inventory.scopes
        self._needs_room = ramp_limit.has_minute_limit(site) and not asked.mandatory
        self._pace_w = ramp_limit.fall_pace_w_per_s(site)
        self._usual_w, self._left_s = ramp_limit.usual_move_w(site), asked.due - view.now

    def is_too_little_for(self, drop_w: float) -> bool:
        is_gentle = drop_w <= gentle_w(self._asked, self._view)
        return drop_w > (self.gentle_drop_w() if is_gentle else self.steep_drop_w())

    def gentle_drop_w(self, after_s: float = 0.0) -> float:
        """The largest gentle drop that fits, if it is asked for `after_s` from now."""
        if not self._needs_room:
            return NEVER
        return max(min(self._in_turn_w(after_s), self._by_itself_w(after_s)), 0.0)

    def steep_drop_w(self) -> float:
        """The largest steep drop whose spill fits, with the rest of a catch-up that it cuts off."""
        if not self._needs_room:
            return NEVER
        asked, spill = self._asked, self._depths.spill(self._asked.scope)
        behind_w = self._unmade_w(asked.shed_w)
        if behind_w + spill.outside_w(NEVER) <= self._usual_w:
            return NEVER
        room_w = max(self._pace_w * max(self._left_s, MINUTE_S) - self._beside_w, self._usual_w)
        if behind_w > room_w:
            return 0.0
        return asked.shed_w - behind_w + spill.spilling_w(room_w - behind_w)

    def _in_turn_w(self, after_s: float) -> float:
        """What falls in other halls and racks leave."""
        asked, room_w, begun_w = self._asked, NEVER, 0.0
        held = [x for x in self._falls if x.left_s <= 0]
        falls = sorted([*self._falls, OwedFall(asked, 0.0, self._left_s)], key=lambda x: x.left_s)
        for count, last in enumerate(falls[len(held) :], len(held) + 1):
            paced_w = at_the_meter_w(held, self._scopes) + self._pace_w * last.left_s
            # What no longer fits before a deadline has fallen already.
            begun_w = max(begun_w, at_the_meter_w(falls[:count], self._scopes) - paced_w)
            others_w = elsewhere_w(asked, falls[:count], self._scopes)
            others_w += lapsing_elsewhere_w(asked, last.left_s, self._view)
            if last.left_s >= self._left_s and others_w > elsewhere_w(asked, held, self._scopes):
                room_w = min(room_w, paced_w + begun_w - others_w)
        grown_w = self._inside_w(asked) - max(asked.baseline_w - asked.lowest_w, 0.0)
        return self._depths.spill(asked.scope).inside_w(room_w - self._pace_w * after_s) - grown_w

    def _by_itself_w(self, after_s: float) -> float:
        """What fits beside its own spill, and the unmade falls that it comes on top of."""
        asked, spill = self._asked, self._depths.spill(self._asked.scope)
        others_w = _others_part_w(asked)
        made_w = others_w - (unmade_w := self._unmade_w(others_w))
        if unmade_w + spill.outside_w(gentle_w(asked, self._view) - made_w) <= self._usual_w:
            return NEVER
        step_w = ramp_limit.largest_dip_w(self._site) - self._beside_w
        return made_w + spill.inside_w(max(self._pace_w * (self._left_s - after_s), step_w))

    def _unmade_w(self, drop_w: float) -> float:
        """How much of such a drop its scope has yet to make. A steep fall will make its own."""
        asked, view = self._asked, self._view
        if not drop_w:
            return 0.0
        sooner = (
            x for x in self._near if x.due <= asked.due and self._scopes.nest(asked.scope, x.scope)
        )
        steep = (OwedFall(x, self._inside_w(x), 0.0) for x in sooner if is_steep(x, view))
        made_w = max(asked.baseline_w - self._present_w(asked), at_the_meter_w(steep, self._scopes))
        return max(drop_w - made_w, 0.0)

    @cached_property
    def _near(self) -> list[Limit]:
        horizon = self._view.now + most_w(self._view, WHOLE_SITE) / self._pace_w
        return turn_takers([*takewhile(lambda x: x.due < horizon, self._promised)])

    @cached_property
    def _falls(self) -> list[OwedFall]:
        """The gentle ones, and the ones that are past. A catch-up is partly each of these."""
        falls = []
        for limit in (x for x in self._near if not is_steep(x, self._view)):
            owed_w, left_s = self._at_meter_w(limit), limit.due - self._view.now
            if (behind_w := self._behind_w(limit)) > self._usual_w:
                falls.append(OwedFall(limit, max(owed_w - behind_w, 0.0), left_s))
                left_s = behind_w / self._pace_w
            falls.append(OwedFall(limit, owed_w, left_s))
        return falls

    @cached_property
    def _beside_w(self) -> float:
        """What others take of the pace, from a minute ago until a minute after its deadline."""
        view, claims = self._view, []
        for limit in self._near:
            fall_w, left_s = self._at_meter_w(limit), limit.due - view.now
            if _asks_steeply(limit, view):
                fall_w -= self._inside_w(limit)
            recent = left_s > -MINUTE_S or self._behind_w(limit) > self._usual_w
            if recent and left_s - fall_w / self._pace_w < self._left_s + MINUTE_S:
                claims.append(OwedFall(limit, fall_w, left_s))
        return at_the_meter_w(claims, self._scopes)

    def _behind_w(self, limit: Limit) -> float:
        """What is left of a fall whose deadline has passed."""
        over_w = self._present_w(limit) - limit.target_w if limit.due <= self._view.now else 0.0
        return self._depths.spill(limit.scope).at_meter_w(over_w)

    def _present_w(self, limit: Limit) -> float:
        """Where the orders that have been given take its scope."""
        return Shed(self._view).settled_w(levels(limit, self._view))

    def _at_meter_w(self, limit: Limit) -> float:
        return self._depths.spill(limit.scope).at_meter_w(self._inside_w(limit))

    def _inside_w(self, limit: Limit) -> float:
        """Its target is fixed, so load that has come since its baseline has to fall too."""
        view = self._view
        load_w = max(limit.baseline_w, view.inventory.total(view.estimate_w, limit.scope))
        return max(load_w - limit.lowest_w, 0.0)
