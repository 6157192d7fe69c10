"""Which part in the log stands for which window, and how the two differ."""

from collections.abc import Sequence
from dataclasses import replace
from datetime import datetime, timedelta
from functools import partial
from typing import NamedTuple

from wattlease.adapters.openadr.windows import AT_ONCE, LONGEST, RampPeriod, Window
from wattlease.model.api import AmendEvent
from wattlease.model.views import EventView

MOST_REVISIONS = 990
"""A part is replaced before it reaches the API's limit, so that it can still be ended."""
WATT_MW = 1e-6
"""Amounts come back through watts, so less than this is rounding."""


class Pair(NamedTuple):
    part: EventView
    window: Window

    @property
    def same_basis(self) -> bool:
        """A limit says nothing of a drop, which may be stacked on other programmes' drops."""
        request, window = self.part.request, self.window
        if request.limit_mw and window.step.drop_mw:
            return False
        return (request.hall, request.baseline_mw) == (window.hall, window.step.baseline_mw)

    @property
    def retargets(self) -> bool:
        request, step = self.part.request, self.window.step
        return (request.drop_mw, request.limit_mw) != (step.drop_mw, step.limit_mw)

    @property
    def asked_mw(self) -> float:
        """The window's target, counted as the part's own targets are."""
        part, step = self.part, self.window.step
        counted_from_mw = part.baseline_mw - part.fallen_mw - part.stacked_mw
        return step.limit_mw or counted_from_mw - (step.drop_mw or 0)

    @property
    def eases(self) -> bool:
        return self.asked_mw > (self.part.target_mw or 0) - self.part.fallen_mw + WATT_MW

    @property
    def loosens(self) -> bool:
        return self.eases or self.window.step.end < self.part.end

    def covers(self, now: datetime) -> bool:
        """Whether the log holds at least the window: as deep, as early and as long."""
        lasts = self.part.end + AT_ONCE > self.window.step.end
        return self.same_basis and lasts and self._is_deep_in_time(now)

    def holds_already(self, now: datetime) -> bool:
        """Whether the part has begun, and has promised a target that is as deep as the window's."""
        return self.same_basis and self.part.start <= now + AT_ONCE and self.reached < self.part.end

    def moves(self, now: datetime) -> bool:
        return _can_move(self, now) and not _is_in_place(self, now)

    def moves_away(self, now: datetime) -> bool:
        """Whether a move would give up some of what the part holds."""
        return self.moves(now) and (self.loosens or self.window.latest(now) > self.part.due)

    def tighter_half(self) -> "Pair":
        """What it asks, without what it gives up."""
        request, step = self.part.request, self.window.step
        if self.eases:
            step = replace(step, drop_mw=request.drop_mw, limit_mw=request.limit_mw)
        step = replace(step, end=max(step.end, self.part.end))
        return Pair(self.part, replace(self.window, step=step))

    def amendment(self, ramp: RampPeriod, now: datetime) -> AmendEvent | None:
        """It names only what differs."""
        part, step = self.part, self.window.step
        moves = self.moves(now)
        due = ramp.due if moves else part.due
        retimes = (due, step.end) != (part.due, part.end)
        hastens = due <= now and (self.retargets or not self._is_deep_in_time(now))
        if not (moves or retimes or hastens or self.retargets):
            return None
        return AmendEvent(
            part.id,
            part.revision + 1,
            hold_s=(step.end - due).total_seconds() if retimes else None,
            drop_mw=step.drop_mw if self.retargets else None,
            limit_mw=step.limit_mw if self.retargets else None,
            within_s=(ramp.due - now).total_seconds() if hastens else None,
            start=ramp.start if moves else None,
            deadline_s=ramp.deadline_s if moves else None,
        )

    @property
    def reached(self) -> datetime:
        """From when the part is as deep as the window."""
        part, most_mw = self.part, self.asked_mw + WATT_MW
        return max([part.due, *(it.until for it in part.targets if it.target_mw > most_mw)])

    def sooner(self, ramp: RampPeriod, now: datetime) -> AmendEvent:
        """It brings the part's own target forward, and changes nothing else."""
        part = self.part
        amendment = partial(AmendEvent, part.id, part.revision + 1)
        if part.due <= now:
            return amendment(within_s=ramp.deadline_s)
        hold_s = (part.end - ramp.due).total_seconds()
        return amendment(hold_s=hold_s, start=ramp.start, deadline_s=ramp.deadline_s)

    def _is_deep_in_time(self, now: datetime) -> bool:
        return self.reached < min(self.part.end, self.window.latest(now) + AT_ONCE)


def match(
    live: Sequence[EventView], windows: Sequence[Window], now: datetime
) -> tuple[list[Pair], list[Window], list[EventView]]:
    """Parts with their windows, then the windows and the parts that are left over."""
    pairs, new, spare = [], list(windows), sorted(live, key=lambda part: part.due)
    for suits in (_is_in_place, _can_move):
        for window in list(new):
            options = (Pair(part, window) for part in spare if part.revision < MOST_REVISIONS)
            suitable = [pair for pair in options if pair.same_basis and suits(pair, now)]
            if suitable:
                pairs.append(min(suitable, key=lambda pair: pair.part.end != pair.window.step.end))
                new.remove(window)
                spare.remove(pairs[-1].part)
    return pairs, new, spare


def _can_move(pair: Pair, now: datetime) -> bool:
    return pair.part.due > now + AT_ONCE


def _is_in_place(pair: Pair, now: datetime) -> bool:
    """Whether the part opens when the window should, or did so, or is on its way there."""
    part, window = pair
    if not timedelta(0) < window.step.end - part.due <= LONGEST:
        return False
    if part.due <= now:
        return window.step.begin <= now + AT_ONCE
    if part.start <= now + AT_ONCE:
        return window.step.begin <= part.due <= window.latest(now)
    return (part.start, part.due) == window.ramp
