"""Changes one event's parts in the log until they are the windows that the grid asks for.

It starts from what the log holds, so it may be cut off anywhere and run again. All that can be
refused is done by `tighten`, which gives nothing up, so that the way back needs no admission.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from datetime import datetime, timedelta

from msgspec.structs import replace

from wattlease.adapters.openadr import parts
from wattlease.adapters.openadr.matching import Pair, match
from wattlease.adapters.openadr.windows import AT_ONCE, Window
from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.model.api import AmendEvent, EventRequest
from wattlease.model.views import Amendment, EventView

SCRAP = timedelta(seconds=10)
"""So little of a missed interval is not worth the risk of a refusal, if more follow."""
TRIES = 2
"""A slow call makes a deeper target apply later than was asked, so it is asked for once more."""


class EditRefusedError(Exception):
    pass


@dataclass
class Doings:
    """What this run of the adapter has done to one event."""

    cancelling: set[str] = field(default_factory=set)
    """Each part's id goes in before it is cancelled, since the answer may be lost."""
    signed: bool = False
    """The log shows that our token's name is the adapter's."""


def refusal(answer: EventView | Amendment) -> str:
    return f"a drop of {answer.feasible_mw or 0:.3f} MW is feasible: {answer.reason}"


class Editor:
    """Its methods raise `ApiError` if a matter is still open."""

    def __init__(
        self,
        client: AsyncClient,
        logged: Iterable[EventView],
        calendar: Callable[[], datetime],
        modification: int,
        doings: Doings,
    ) -> None:
        self._client = client
        self.calendar = calendar
        self.parts = {part.id: part for part in logged}
        self._modification = modification
        self._doings = doings
        self.added_again: set[str] = set()
        """The ids of the parts that `restore` found missing, and has made anew."""
        self._paired: dict[str, Window] = {}
        self._spare: list[EventView] = []
        self._windows: Sequence[Window] = ()
        self._logged = set(self.parts)

    @property
    def live(self) -> list[EventView]:
        return parts.live(self.parts.values(), self.calendar())

    @property
    def holds_more(self) -> bool:
        """Whether `loosen` has anything to do."""
        now = self.calendar()
        pairs = (Pair(part, self._paired[part.id]) for part in self.live if part.id in self._paired)
        return bool(self._spare) or any(it.amendment(it.window.ramp, now) for it in pairs)

    async def tighten(self, windows: Sequence[Window], stem: str) -> None:
        """Returns once the log covers every window. Raises `EditRefusedError`."""
        self._windows = windows
        for _ in range(TRIES):
            pairs, new, self._spare = match(self.live, windows, self.calendar())
            moves = [pair for pair in pairs if pair.moves_away(self.calendar())]
            self._paired = {it.part.id: it.window for it in pairs if it not in moves}
            self._spare += [pair.part for pair in moves]
            new += [pair.window for pair in moves]
            await self._add_all([window for window in windows if window in new], stem)
            for pair in pairs:
                if pair not in moves:
                    await self._ask_more(pair, stem)
            if not (lacking := self._lacking(windows)):
                return
        raise EditRefusedError(f"interval {lacking[0].step.number} was not committed in time")

    async def loosen(self, successors: Iterable[EventView]) -> None:
        """Give up what `tighten` found that nobody asks for."""
        doubled = [window for window in self._windows if self._double(window)]
        for pair in match(self._spare, doubled, self.calendar())[0]:
            await self._take_over(pair)
        for part in self.live:
            if window := self._paired.get(part.id):
                try:
                    await self._change(Pair(part, window))
                except EditRefusedError:  # It gives more than is asked, which breaks no promise.
                    await self._end(part, window.step.end)
        # A part holds on while another ramps to take its place, or power could rise between.
        now, spare = self.calendar(), {part.id for part in self._spare}
        ramping = (one for one in (*self.live, *successors) if one.id not in spare)
        until = max([now, *(one.due for one in ramping if one.start <= now + AT_ONCE)])
        for part in self._spare:
            await self._end(part, until if part.due <= now else part.due)

    async def restore(self, standing: dict[str, Window]) -> None:
        """Put parts back as they were, by their ids. Raises `EditRefusedError` after trying all."""
        refused = None
        for id, window in sorted(standing.items(), key=lambda item: item[1].step.begin):
            try:
                if id not in self.parts or self.parts[id].state == "refused":
                    live = {part.id for part in self.live}
                    await self._add(window, parts.plain_id(id))
                    self.added_again |= {part.id for part in self.live} - live
                elif self.parts[id] in self.live:
                    await self._change(Pair(self.parts[id], window))
            except EditRefusedError as error:
                refused = error
        if refused:
            raise refused

    async def note_delay(self, delay: timedelta) -> None:
        """An empty amendment logs it, for an adapter that finds the event unlisted at its start."""
        if delay and self.live and not parts.delay([last := max(self.live, key=lambda it: it.end)]):
            with suppress(EditRefusedError), _invalid_as_refused():
                await self._amend(AmendEvent(last.id, last.revision + 1), delay)

    async def end_by(self, end: datetime) -> None:
        for part in self.live:
            await self._end(part, end)

    async def cancel(self, unwanted: Iterable[EventView]) -> None:
        for part in unwanted:
            if not self._doings.signed:
                # A cancellation shows only a name. An empty amendment shows that the name is ours.
                with suppress(EditRefusedError), _invalid_as_refused():
                    await self._amend(AmendEvent(part.id, part.revision + 1))
            self._doings.cancelling.add(part.id)
            self.parts[part.id] = await self._client.cancel_event(part.id)

    async def _add_all(self, windows: list[Window], stem: str) -> None:
        owed = [window for window in windows if self._is_owed(window, self._windows)]
        for window in owed:
            label = f"{self._modification}/{window.step.number}of{owed[-1].step.number}"
            await self._add(window, stem + label)

    async def _ask_more(self, pair: Pair, stem: str) -> None:
        part, window = pair
        if pair.moves(self.calendar()) or not pair.covers(self.calendar()):
            try:
                await self._change(pair.tighter_half())
            except EditRefusedError:
                if not pair.loosens:
                    raise
                # The deeper of the two targets until the later end is more than both together.
                self._spare.append(self.parts[part.id])
                del self._paired[part.id]
                await self._add_all([window], stem)
                return
        await self._hurry(Pair(self.parts[part.id], window))

    def _double(self, window: Window) -> EventView | None:
        """The booking that this modification has made for the window."""
        soon, ours = self.calendar() + AT_ONCE, self._modification
        booked = (it for it in self.live if soon < it.due and it not in self._spare)
        made = (it for it in booked if parts.label(it).modification == ours)
        return next((it for it in made if (it.start, it.due) == window.ramp), None)

    async def _take_over(self, pair: Pair) -> None:
        """Move a booking to where a new part stands for it, so that it keeps its id."""
        double = self._double(pair.window)
        made_alike = parts.label(pair.part).modification == self._modification
        if double is None or (made_alike and double.id in self._logged):
            return
        with suppress(EditRefusedError):  # Then the new part stays, and the old one goes.
            await self._change(pair)
            if Pair(self.parts[pair.part.id], pair.window).covers(self.calendar()):
                self._spare[self._spare.index(pair.part)] = double
                self._paired.pop(double.id, None)

    async def _hurry(self, pair: Pair) -> None:
        """What should be in force already may be on its way, to a time that no longer holds."""
        if not pair.window.owed or pair.window.ramp.due > self.calendar():
            return
        for ramp in pair.window.ramps(self.calendar):
            if pair.reached <= ramp.due + AT_ONCE:
                return
            with suppress(EditRefusedError), _invalid_as_refused():
                if (await self._amend(pair.sooner(ramp, self.calendar()))).accepted:
                    return

    def _lacking(self, windows: Sequence[Window]) -> list[Window]:
        now = self.calendar()
        kept = [part for part in self.live if part not in self._spare]
        return [
            window
            for window in windows
            if self._is_owed(window, windows)
            and not any(Pair(part, window).covers(now) for part in kept)
        ]

    def _is_owed(self, window: Window, windows: Sequence[Window]) -> bool:
        now = self.calendar()
        scrap = window.ramp.due <= now and window.step.end - now < SCRAP
        return window.step.end > now and (window is windows[-1] or not scrap)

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
        if end <= max(part.due, self.calendar()) or not in_force:
            await self.cancel([part])
            return
        request, hold_s = in_force[-1].request, (end - part.due).total_seconds()
        amount = {"drop_mw": request.drop_mw, "limit_mw": request.limit_mw}
        await self._amend(replace(AmendEvent(part.id, part.revision + 1, hold_s), **amount))

    async def _add(self, window: Window, plain_id: str) -> None:
        step, why = window.step, None
        for ramp in window.ramps(self.calendar):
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
            self._doings.cancelling.discard(request.id)  # A restore frees ids that we have used.
            with _invalid_as_refused():
                part = self.parts[request.id] = await self._client.submit_event(request)
            self._doings.signed = True
            if part.result == "accepted":
                return
            why = refusal(part)
        if why:
            raise EditRefusedError(why)

    async def _change(self, pair: Pair) -> None:
        why = None
        for ramp in pair.window.ramps(self.calendar):
            if (amendment := pair.amendment(ramp, self.calendar())) is None:
                return
            with _invalid_as_refused():
                answer = await self._amend(amendment)
            if answer.accepted:
                return
            why = refusal(answer)
        if why:
            raise EditRefusedError(why)

    async def _amend(self, amendment: AmendEvent, delay: timedelta | None = None) -> Amendment:
        named = replace(amendment, may_end=True, attempt=parts.attempt(self._modification, delay))
        answer = await self._client.amend_event(named)
        self.parts[amendment.id] = answer.event
        self._doings.signed |= answer.accepted
        return answer


@contextmanager
def _invalid_as_refused() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.code in ("invalid", "not_found", "over_limit"):
            raise EditRefusedError(error.message) from error
        raise
