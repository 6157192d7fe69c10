"""Reaching a target late, on a site with `ramp_mw_per_min` that had lost many of its servers.

While they were out of reach, the scope could not keep to its glide. To take the whole gap from the
first servers that answer would break the minute's limit, which holds whatever fails. A target is
not promised that far past the fault budget, so it gives way: a limit that sinks evenly stands in
for it and for its glide, until little is left to shed.

A target never gives way while the servers that answer can meet it. Admission counts silent servers
in the same way, so those that were silent when an event was accepted do not loosen it.

A catch-up lasts until its scope has caught up. It is logged, so that a new leader goes on along the
same line, and it passes to the terms of an amendment that are no deeper.
"""

from dataclasses import replace
from typing import NamedTuple

from wattlease.control import ramp_limit
from wattlease.control.arrays import LONG_AGO, NEVER, Mask
from wattlease.control.limits import Limit, LimitId, lead_s
from wattlease.control.memory import Memory
from wattlease.control.plan.levels import levels
from wattlease.control.plan.shedding import Shed
from wattlease.control.power.shared_pace import is_steep
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.memory import LoggedCatchUp
from wattlease.model.timing import LeaseTime
from wattlease.replication.clock import CalendarClock

LOST_SHARE = 0.25
"""Of the servers. It is far over the fault budget, so a few dead ones never loosen a target."""
LOGGED_EVERY_S = 2.0
"""While a line sinks. A failover delays a catch-up by up to this, besides its own length."""


def unhurried(limit: Limit, view: SiteSnapshot) -> Limit:
    """With so much slack no cover is shed for it, and with a whole lead caps have time to act.

    Only its mean over many seconds counts. So its window has long been open, and needs no room for
    a swing, which would move its aim with each job that is lowered.
    """
    site = view.inventory.site
    due = view.now + lead_s(site.timing, site.ratings)
    slack_w = view.inventory.total(view.inventory.peak_w, limit.scope)
    return replace(
        limit, due=due, end=max(limit.end, due), before_s=NEVER, slack_w=slack_w, promised=False
    )


def aimed_at(limit: Limit, aim_w: float, view: SiteSnapshot) -> Limit:
    """The same limit, moved so that the planner's aim, a little under its target, is this."""
    above_w = aim_w - levels(limit, view).aim_w
    target_w, baseline_w = limit.target_w + above_w, limit.baseline_w + above_w
    return replace(limit, target_w=target_w, baseline_w=baseline_w, ordered_w=None)


class _SinkingLine(NamedTuple):
    at: LeaseTime
    """The time of its point on this leader's own clock, which no step of the calendar moves."""
    point: LoggedCatchUp
    inherited: bool = False

    def aim_w(self, now: LeaseTime, pace_w: float, present_w: float) -> float:
        """Between leaders it sinks no further than its scope. To make up that time is a step."""
        since_s = max(now - self.at, 0.0)  # The last leader's calendar may have been ahead.
        sunk_w = self.point.aim_w - pace_w * since_s
        return max(sunk_w, min(self.point.aim_w, present_w)) if self.inherited else sunk_w


class CatchUps:
    def __init__(self, memory: Memory, clock: CalendarClock) -> None:
        self._memory, self._clock = memory, clock
        self._lines = {
            x.limit: _SinkingLine(x.calendar_s - clock.seconds(0), x, inherited=True)
            for x in memory.inherited_catch_ups
        }
        self.stand_ins: dict[LimitId, Limit] = {}
        """By limit that is not being kept: what the governor works to in its place."""

    def step(self, view: SiteSnapshot, governed: list[Limit], ahead: list[Limit]) -> None:
        """`ahead` has the limits whose glides may have begun."""
        now, site = view.now, view.inventory.site
        begun = {x.identity for x in governed}
        limits = governed + [x for x in ahead if x.identity not in begun]
        last = {x.identity: line for x in limits if (line := self.line_of(x))}
        lost = bool(limits) and are_many(_lost(view), view)
        gentle = (x for x in limits if not is_steep(x, view))
        stalled = (x for x in gentle if x.identity in last or (lost and is_out_of_reach(x, view)))
        behind = [
            x for x in stalled if x.identity in begun or x.identity in last or _is_too_late(x, view)
        ]
        pace_w = ramp_limit.fall_pace_w_per_s(site) / max(len({x.scope for x in behind}), 1)
        usual_w, self._lines, self.stand_ins = ramp_limit.usual_move_w(site), {}, {}
        for limit in behind:
            its = levels(eased := unhurried(limit, view), view)
            present_w = Shed(view).settled_w(its)
            if (line := last.get(limit.identity)) and present_w <= limit.target_w:
                continue  # Its servers' paths have got there, and the line would raise them again.
            aim_w = line.aim_w(now, pace_w, present_w) if line else present_w
            # A job that was lowered whole may leave the scope under it, which must not hurry it.
            aim_w = min(aim_w, present_w + ramp_limit.largest_dip_w(site))
            # It waits for a scope that cannot follow, but gets far enough ahead to be obeyed.
            aim_w = max(aim_w, present_w - its.band_w - usual_w)
            if aim_w > levels(limit, view).aim_w + usual_w * (line is None):
                terms = limit.identity, limit.promised, float(limit.target_w)
                point = LoggedCatchUp(*terms, float(aim_w), self._clock.seconds(now))
                self._lines[limit.identity] = _SinkingLine(now, point)
                self.stand_ins[limit.identity] = aimed_at(eased, aim_w, view)
        points = [x.point for x in self._lines.values()]
        self._memory.note_catch_ups(points, LOGGED_EVERY_S * ramp_limit.fall_pace_w_per_s(site))

    def line_of(self, limit: Limit) -> _SinkingLine | None:
        """Its own, or that of the terms which it amends."""
        amended = (x for x in self._lines.values() if _carries_on(limit, x.point))
        return self._lines.get(limit.identity) or next(amended, None)


def _carries_on(limit: Limit, earlier: LoggedCatchUp) -> bool:
    """A deeper target is a new promise, and so is each step of a standing limit."""
    name, revision, _ = earlier.limit
    amends = limit.id == name and limit.revision > revision and not limit.moving
    return amends and limit.promised == earlier.promised and limit.target_w >= earlier.target_w


def are_many(silent: Mask, view: SiteSnapshot) -> bool:
    """Servers in shadow mode are never lowered, so nothing is lost with them."""
    inventory = view.inventory
    return bool((silent & ~inventory.shadow).sum() > max(LOST_SHARE * inventory.count, 1))


def reachable_w(limit: Limit, view: SiteSnapshot) -> float:
    """Where its scope would be when it is due, if every server that answers gave all it can."""
    shed = Shed(view)
    shed.floor(view.controlled & ~view.inventory.shadow)
    return shed.settled_w(levels(limit, view))


def is_out_of_reach(limit: Limit, view: SiteSnapshot) -> bool:
    """Whether its target needs more from silent servers than their ending leases will give."""
    missed = view.silent & ~view.inventory.shadow & view.inventory.within(limit.scope)
    return bool(missed.any()) and reachable_w(limit, view) > limit.target_w


def _is_too_late(limit: Limit, view: SiteSnapshot) -> bool:
    """Whether the usual pace would miss its deadline, even with all of its lead used up."""
    gap_w = Shed(view).settled_w(levels(unhurried(limit, view), view)) - limit.target_w
    return gap_w > ramp_limit.fall_pace_w_per_s(view.inventory.site) * (limit.due - view.now)


def _lost(view: SiteSnapshot) -> Mask:
    """A new leader may only have yet to hear from the relays of those that it knows nothing of."""
    since = view.now - view.inventory.site.timing.lease_s
    heard = view.envelope.standing.heard
    return (
        view.silent
        & (heard < since)
        & ((heard > LONG_AGO) | (view.envelope.server_table.since < since))
    )
