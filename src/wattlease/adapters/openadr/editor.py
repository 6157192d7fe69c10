"""Changes one event's parts in the log until they are the windows that the grid asks for.

It starts from what the log holds, so it may be cut off anywhere and run again.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import datetime, timedelta
from typing import NamedTuple

from msgspec.structs import replace

from wattlease.adapters.openadr import parts
from wattlease.adapters.openadr.signals import SignalStep
from wattlease.adapters.openadr.windows import AT_ONCE, LONGEST, RampPeriod, Window
from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.model.api import AmendEvent, EventRequest
from wattlease.model.views import Amendment, EventView

SCRAP = timedelta(seconds=10)
"""So little of a missed interval is not worth the risk of a refusal, if more follow."""
MOST_REVISIONS = 990
"""A part is replaced before it reaches the API's limit, so that it can still be ended."""


class EditRefusedError(Exception):
    pass


class Pair(NamedTuple):
    part: EventView
    window: Window


def refusal(answer: EventView | Amendment) -> str:
    return f"a drop of {answer.feasible_mw or 0:.3f} MW is feasible: {answer.reason}"


class Editor:
    """Its methods raise `ApiError` if a matter is still open."""

    def __init__(
        self, client: AsyncClient, logged: Iterable[EventView], now: datetime, cancelling: set[str]
    ) -> None:
        """Each part's id goes into `cancelling` first, since the answer may be lost."""
        self._client = client
        self._now = now
        self.parts = {part.id: part for part in logged}
        self._cancelling = cancelling

    @property
    def live(self) -> list[EventView]:
        return parts.live(self.parts.values(), self._now)

    async def realise(
        self, windows: Sequence[Window], prefix: str, successors: Iterable[EventView]
    ) -> None:
        """Raises `EditRefusedError`. What can be refused comes first, as that can be taken back."""
        pairs, new, spare = _match(self.live, windows, self._now)
        new = [window for window in new if window is windows[-1] or not self._is_scrap(window)]
        for window in new:
            await self._add(window, f"{prefix}{window.step.number}of{new[-1].step.number}")
        for pair in sorted(pairs, key=lambda pair: not _asks_more(pair)):
            await self._change(pair)
        # A part holds on while another ramps to take its place, or power could rise between.
        ramping = (one for one in (*self.live, *successors) if one not in spare)
        until = max([self._now, *(one.due for one in ramping if one.start <= self._now + AT_ONCE)])
        for part in spare:
            await self._end(part, until if part.due <= self._now else part.due)

    async def restore(self, standing: Sequence[EventView]) -> None:
        """Take back a change that was refused part of the way through."""
        before = {part.id: part for part in parts.live(standing, self._now)}
        for part in self.live:
            if part.id not in before:
                await self.cancel([part])
            elif part.revision != before[part.id].revision:
                with suppress(EditRefusedError):
                    await self._change(Pair(part, _window_of(before[part.id])))

    async def end_by(self, end: datetime) -> None:
        for part in self.live:
            await self._end(part, end)

    async def cancel(self, unwanted: Iterable[EventView]) -> None:
        for part in unwanted:
            self._cancelling.add(part.id)
            self.parts[part.id] = await self._client.cancel_event(part.id)

    async def _end(self, part: EventView, end: datetime) -> None:
        if part.state == "ended":
            return
        # The cluster ends no window before a deeper target that is on its way has applied.
        if end <= max([part.due, *(target.since for target in part.targets)]):
            await self._end_early(part, end)
        elif end < part.end:
            hold_s = (end - part.due).total_seconds()
            await self._amend(AmendEvent(part.id, part.revision + 1, hold_s=hold_s))

    async def _end_early(self, part: EventView, end: datetime) -> None:
        """A window that is open stays so until `end`, at the target that is in force."""
        in_force = [terms for terms in part.terms if terms.since and terms.since < end]
        if end <= max(part.due, self._now) or not in_force:
            await self.cancel([part])
            return
        request, hold_s = in_force[-1].request, (end - part.due).total_seconds()
        amount = {"drop_mw": request.drop_mw, "limit_mw": request.limit_mw}
        await self._amend(replace(AmendEvent(part.id, part.revision + 1, hold_s), **amount))

    def _is_scrap(self, window: Window) -> bool:
        return window.ramp.due <= self._now and window.step.end - self._now < SCRAP

    async def _add(self, window: Window, plain_id: str) -> None:
        step = window.step
        for ramp in window.ramps(self._now):
            request = EventRequest(
                id=parts.unused_id(plain_id, self.parts),
                deadline_s=ramp.deadline_s,
                hold_s=(step.end - ramp.due).total_seconds(),
                drop_mw=step.drop_mw,
                limit_mw=step.limit_mw,
                start=ramp.start,
                hall=window.hall,
                baseline_mw=step.baseline_mw,
            )
            with _invalid_as_refused():
                part = self.parts[request.id] = await self._client.submit_event(request)
            if part.result == "accepted":
                return
        raise EditRefusedError(refusal(part))

    async def _change(self, pair: Pair) -> None:
        for ramp in pair.window.ramps(self._now):
            amendment = _amendment(pair, ramp, self._now)
            if amendment == AmendEvent(amendment.id, amendment.revision):
                return
            with _invalid_as_refused():
                answer = await self._amend(amendment)
            if answer.accepted:
                return
        raise EditRefusedError(refusal(answer))

    async def _amend(self, amendment: AmendEvent) -> Amendment:
        answer = await self._client.amend_event(replace(amendment, may_end=True))
        self.parts[amendment.id] = answer.event
        return answer


@contextmanager
def _invalid_as_refused() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.code in ("invalid", "not_found", "over_limit"):
            raise EditRefusedError(error.message) from error
        raise


def _window_of(part: EventView) -> Window:
    step = SignalStep(0, part.due, part.end, part.request.drop_mw, part.request.limit_mw)
    return Window(step, part.request.hall, RampPeriod(part.start, part.due), part.due - part.start)


def _match(
    live: Sequence[EventView], windows: Sequence[Window], now: datetime
) -> tuple[list[Pair], list[Window], list[EventView]]:
    """Parts with their windows, then the windows and the parts that are left over."""
    pairs, new, spare = [], list(windows), sorted(live, key=lambda part: part.due)
    for suits in (_is_in_place, _can_move):
        for window in list(new):
            options = (Pair(part, window) for part in spare)
            suitable = [pair for pair in options if _can_amend(pair) and suits(pair, now)]
            if suitable:
                pairs.append(min(suitable, key=lambda pair: pair.part.end != pair.window.step.end))
                new.remove(window)
                spare.remove(pairs[-1].part)
    return pairs, new, spare


def _can_amend(pair: Pair) -> bool:
    request, window = pair.part.request, pair.window
    same_basis = (request.hall, request.baseline_mw) == (window.hall, window.step.baseline_mw)
    return same_basis and pair.part.revision < MOST_REVISIONS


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
        return window.step.begin <= part.due <= window.ramps(now)[-1].due
    return (part.start, part.due) == window.ramp


def _asks_more(pair: Pair) -> bool:
    part, step = pair.part, pair.window.step
    target_mw = step.limit_mw or part.baseline_mw - (step.drop_mw or 0)
    deeper = _retargets(pair) and target_mw < (part.target_mw or 0)
    return deeper or step.end > part.end or pair.window.ramp.due < part.due


def _retargets(pair: Pair) -> bool:
    request, step = pair.part.request, pair.window.step
    return (request.drop_mw, request.limit_mw) != (step.drop_mw, step.limit_mw)


def _amendment(pair: Pair, ramp: RampPeriod, now: datetime) -> AmendEvent:
    """It names only what differs."""
    part, step = pair.part, pair.window.step
    amendment, due = AmendEvent(part.id, part.revision + 1), part.due
    if _can_move(pair, now) and not _is_in_place(pair, now):
        amendment = replace(amendment, start=ramp.start, deadline_s=ramp.deadline_s)
        due = ramp.due
    if (due, step.end) != (part.due, part.end):
        amendment = replace(amendment, hold_s=(step.end - due).total_seconds())
    if _retargets(pair):
        within_s = (ramp.due - now).total_seconds() if due <= now else None
        amendment = replace(
            amendment, drop_mw=step.drop_mw, limit_mw=step.limit_mw, within_s=within_s
        )
    return amendment
