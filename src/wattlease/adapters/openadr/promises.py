"""What has been promised for one of the grid's events, through all its modifications."""

from collections.abc import Sequence
from dataclasses import replace
from datetime import datetime, timedelta

from wattlease.adapters.openadr import parts
from wattlease.adapters.openadr.dispatch import Decision, Dispatch, DispatchTerms
from wattlease.adapters.openadr.editor import Editor, EditRefusedError, refusal
from wattlease.adapters.openadr.elements import Code
from wattlease.adapters.openadr.windows import Window, windows
from wattlease.client.asynchronous import AsyncClient
from wattlease.model.views import EventView

COMMITTED = Decision(True, "committed")
OUTDATED = Decision(False, "a later modification has been seen", Code.OUT_OF_SEQUENCE)


class Promise:
    """It remembers only to save work and to undo: a new one takes up what the log holds."""

    def __init__(self, client: AsyncClient, adopted: list[EventView] | None = None) -> None:
        self._client = client
        self.terms: DispatchTerms | None = None
        """Those that we last opted in to, for as long as they are in force."""
        self.standing: list[EventView] | None = adopted
        """The live parts, as the last finished change left them."""
        self._windows: list[Window] | None = None
        self._opted_out: tuple[int, Decision] | None = None
        self._cancelled: set[str] = set()
        self._editing = adopted is None
        """A change may be half made, so the log may differ from `standing` through our doing."""

    async def settle(
        self, dispatch: Dispatch, others: Sequence["Promise"], now: datetime
    ) -> Decision:
        """Raises `ApiError` if the matter is still open."""
        logged = await parts.read(self._client, parts.stem(dispatch.id))
        if any(parts.label(part).modification > dispatch.modification for part in logged):
            return OUTDATED
        editor = Editor(self._client, logged, now, self._cancelled)
        if any(part.id not in editor.parts for part in parts.live(self.standing or (), now)):
            self.standing, self._windows = editor.live, None  # The log is an older one's backup.
        if self.standing is None:
            self.standing = _whole(editor.live, logged, dispatch.modification)
        decision = await self._decide(dispatch, others, editor, now)
        self.standing, self._editing = editor.live, False
        return decision

    async def _decide(
        self, dispatch: Dispatch, others: Sequence["Promise"], editor: Editor, now: datetime
    ) -> Decision:
        terms = dispatch.terms
        if dispatch.over:
            await self._wind_up(dispatch, editor, now)
            return Decision(True, dispatch.status)
        wanted = None if isinstance(terms, Decision) else _wanted(terms, others, now)
        if cancelled := self._cancelled_by_staff(editor, wanted):
            await self._withdraw(editor)
            return self._opt_out(dispatch, f"{cancelled.id} was cancelled by our operator")
        if self._opted_out and self._opted_out[0] == dispatch.modification:
            return self._opted_out[1]
        if eased := self._eased_by_staff(editor):
            self.terms = None
            return self._opt_out(dispatch, f"{eased.id} was amended by our operator")
        if isinstance(terms, Decision):
            if terms.code is Code.TARGET_MISMATCH:
                await self._withdraw(editor)
            elif self._editing:
                await editor.restore(self.standing or [])
            return terms
        if terms.span.end <= now and all(one.state == "refused" for one in editor.parts.values()):
            return self._opt_out(dispatch, "it was over before it was seen")
        try:
            await self._take(dispatch, terms, others, editor, now)
        except EditRefusedError as error:
            await self._fall_back(terms.span.end, editor)
            return self._opt_out(dispatch, str(error))
        return COMMITTED

    async def _take(
        self,
        dispatch: Dispatch,
        terms: DispatchTerms,
        others: Sequence["Promise"],
        editor: Editor,
        now: datetime,
    ) -> None:
        senior, wanted = _senior(terms, others), _wanted(terms, others, now)
        if self._windows is None or wanted != [w for w in self._windows if w.step.end > now]:
            self._windows, self._editing = None, True
            _keep_refusal(editor, dispatch.modification)
            prefix = f"{parts.stem(dispatch.id)}{dispatch.modification}/"
            successors = [part for other in senior for part in other.standing or ()]
            await editor.realise(wanted, prefix, successors)
        self.terms, self._windows = terms, wanted

    async def _fall_back(self, end: datetime, editor: Editor) -> None:
        """The old promise stands, but does not outlast the event."""
        await editor.restore(self.standing or [])
        await editor.end_by(end)
        if self.terms and end < self.terms.span.end:
            self.terms = replace(self.terms, span=self.terms.span._replace(end=end))

    async def _wind_up(self, dispatch: Dispatch, editor: Editor, now: datetime) -> None:
        """An event that began after a random delay ends after the same one."""
        terms = dispatch.terms if isinstance(dispatch.terms, DispatchTerms) else self.terms
        self.terms, self._windows, self._editing = None, None, True
        if terms and (dispatch.status == "completed" or (terms.delay and terms.span.begin <= now)):
            await editor.end_by(min(now + terms.delay, terms.span.end))
        else:
            await self._withdraw(editor)

    async def _withdraw(self, editor: Editor) -> None:
        self.terms, self._windows, self._editing = None, None, True
        await editor.cancel(editor.live)

    def _opt_out(self, dispatch: Dispatch, reason: str) -> Decision:
        if self._opted_out is None or self._opted_out[0] != dispatch.modification:
            self._opted_out, self._windows = (dispatch.modification, Decision(False, reason)), None
        return self._opted_out[1]

    def _cancelled_by_staff(self, editor: Editor, wanted: list[Window] | None) -> EventView | None:
        """A part that was cancelled while we did nothing, or that we had no reason to cancel.

        A name proves little, since our own changes with our token.
        """
        ours = {part.submitted_by for part in editor.parts.values()}
        untouched = set() if self._editing else {part.id for part in self.standing or ()}
        for part in editor.parts.values():
            if part.state != "cancelled" or part.id in self._cancelled:
                continue
            theirs = part.cancelled_by not in ours and _is_wanted(part, wanted)
            if (theirs or part.id in untouched) and not _was_replaced(part, editor):
                return part
        return None

    def _eased_by_staff(self, editor: Editor) -> EventView | None:
        for was in () if self._editing else self.standing or ():
            part = editor.parts.get(was.id, was)
            shallower = (part.target_mw or 0) > (was.target_mw or 0)
            if part.revision > was.revision and (
                shallower or part.end < was.end or part.due > was.due
            ):
                return part
        return None


def _senior(terms: DispatchTerms, others: Sequence[Promise]) -> list[Promise]:
    return [other for other in others if other.terms and other.terms.supersede(terms)]


def _wanted(terms: DispatchTerms, others: Sequence[Promise], now: datetime) -> list[Window]:
    return windows(terms, [it.terms.span for it in _senior(terms, others) if it.terms], now)


def _is_wanted(part: EventView, wanted: list[Window] | None) -> bool:
    """Whether the grid still asks for some of the time that it was to cover."""
    end = part.due + timedelta(seconds=part.request.hold_s)
    return wanted is None or any(it.step.begin < end and part.due < it.step.end for it in wanted)


def _was_replaced(part: EventView, editor: Editor) -> bool:
    """Whether a later modification has promised the rest of its time anew."""
    modification = parts.label(part).modification
    end = part.due + timedelta(seconds=part.request.hold_s)
    return any(
        parts.label(other).modification > modification and other.due < end and part.due < other.end
        for other in editor.parts.values()
        if other.state not in ("refused", "cancelled")
    )


def _keep_refusal(editor: Editor, modification: int) -> None:
    """Neither a restart nor a lost answer asks again for what the log has refused."""
    newest = next(iter(editor.parts.values()), None)
    if newest and newest.state == "refused" and parts.label(newest).modification == modification:
        raise EditRefusedError(refusal(newest))


def _whole(live: list[EventView], logged: list[EventView], modification: int) -> list[EventView]:
    """The parts of earlier modifications that were not cut off. Parts go in in order."""
    labels = [parts.label(part) for part in logged if part.result == "accepted"]
    whole = {label.modification for label in labels if label.last} - {modification}
    return [part for part in live if parts.label(part).modification in whole]
