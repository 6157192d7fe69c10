"""What has been promised for one of the grid's events, through all its modifications."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from datetime import datetime, timedelta
from functools import partial

from wattlease.adapters.openadr import history, parts
from wattlease.adapters.openadr.dispatch import Decision, Dispatch, DispatchTerms
from wattlease.adapters.openadr.editor import Doings, Editor, EditRefusedError, refusal
from wattlease.adapters.openadr.elements import Code
from wattlease.adapters.openadr.matching import Pair
from wattlease.adapters.openadr.signals import SignalSpan
from wattlease.adapters.openadr.windows import Window, windows
from wattlease.client.asynchronous import AsyncClient
from wattlease.model.views import EventView

COMMITTED = Decision(True, "committed")
OUTDATED = Decision(False, "a later modification has been seen", Code.OUT_OF_SEQUENCE)
UNDO_AGAIN = timedelta(seconds=30)
"""Between attempts to put back an old promise, since each refusal is an entry in the log."""

Release = Callable[[], Awaitable[None]]
"""Gives up what is no longer asked for."""


class Promise:
    """A round calls `tighten` on every event's, and then `finish` on each.

    Both raise `ApiError` if the matter is still open. What it remembers counts only for as long as
    the log is as it left it, and a new one takes up what the log holds.
    """

    def __init__(self, client: AsyncClient) -> None:
        self._client = client
        self.terms: DispatchTerms | None = None
        """Those of the newest modification, while it has optIn. They may replace other events."""
        self.horizon: datetime | None = None
        """After this, neither a restore nor a late call could bring any of it back."""
        self._accepted: Dispatch | None = None
        self._opted_out: tuple[int, Decision] | None = None
        self._veto: str | None = None
        """An operator's cancellation is read from the log, but a restore may lose it."""
        self._standing: list[EventView] | None = None
        """The live parts, as the last finished change left them."""
        self._seen: history.Parts = {}
        self._windows: list[Window] | None = None
        self._doings = Doings()
        self._editing = True
        """A change may be half made, so the log may differ from `_standing` through our doing."""
        self._answered: int | None = None
        """The modification whose optIn the server has taken."""
        self._holds_on = False
        """The log has the earlier terms too, since the grid may still count on them."""
        self._undo_refused: tuple[datetime, str] | None = None
        self._editor: Editor
        self._decision: Decision
        self._release: Release | None = None

    @property
    def live(self) -> list[EventView]:
        return self._editor.live

    @property
    def accepted_terms(self) -> DispatchTerms | None:
        """Those of the last modification that had optIn in this run."""
        terms = self._accepted and self._accepted.terms
        return terms if isinstance(terms, DispatchTerms) else None

    @property
    def in_force(self) -> bool:
        return any(part.due <= self._editor.calendar() for part in self.live)

    @property
    def lets_go(self) -> bool:
        """Whether `finish` may give up something that is in force."""
        return self._release is not None and self.in_force

    async def tighten(
        self,
        dispatch: Dispatch,
        logged: list[EventView],
        earlier: Sequence["Promise"],
        calendar: Callable[[], datetime],
    ) -> None:
        """Decide, and commit all that this asks for. `earlier` have had their turn this round."""
        self._editor = Editor(self._client, logged, calendar, dispatch.modification, self._doings)
        self._release = None
        self._look_as_far_as([history.reach(part) for part in logged if part.result == "accepted"])
        if any(parts.label(part).modification > dispatch.modification for part in logged):
            self._decision, self.terms = OUTDATED, None
            return
        self._catch_up(dispatch)
        self._decision = await self._decide(dispatch, earlier)
        if self._decision is not COMMITTED:
            self.terms, self._windows = None, None

    async def finish(self) -> Decision:
        if self._decision is OUTDATED:
            return OUTDATED
        if self._release:
            await self._release()
            self._holds_on = False
        self._seen = {id: it for id, it in self._editor.parts.items() if it.result == "accepted"}
        if self._undo_refused:
            why = f"{self._decision.reason}. {self._undo_refused[1]}"
            return replace(self._decision, reason=why)
        self._standing, self._editing = self.live, False
        return self._decision

    def opt_in_taken(self, modification: int) -> bool:
        """Whether the next round has earlier terms to give up."""
        self._answered = modification
        self._editing |= self._holds_on
        return self._holds_on

    def _look_as_far_as(self, ends: list[datetime]) -> None:
        self.horizon = max([*ends, self.horizon] if self.horizon else ends, default=None)

    def _catch_up(self, dispatch: Dispatch) -> None:
        log, now = self._editor.parts, self._editor.calendar()
        if not self._editing and history.has_drifted(self._seen, log, now):
            self._editing, self._doings.signed = True, False
            if self._decision.opt_in:
                self._standing = None
        accepted = self._accepted and self._accepted.modification
        if self._holds_on and accepted == self._answered != dispatch.modification:
            # The older terms may be half given up, and the way back now leads to the answered ones.
            self._standing, self._holds_on = None, False
        if self._standing is None:
            self._standing = history.before(dispatch.modification, log, now)

    async def _decide(self, dispatch: Dispatch, earlier: Sequence["Promise"]) -> Decision:
        terms, log = dispatch.terms, self._editor.parts
        if dispatch.over:
            self._wind_up(dispatch)
            return Decision(True, dispatch.status)
        unchanged = [] if self._editing else self._standing or []
        self._veto = self._veto or history.cancelled_by_staff(
            log, self._doings.cancelling, {part.id for part in unchanged}
        )
        if self._veto:
            self._let_go(self._withdraw)
            return self._opt_out(dispatch, f"{self._veto} was cancelled by our operator")
        if self._opted_out and self._opted_out[0] == dispatch.modification:
            freed = self._freed(earlier, terms.end)
            changed = self._editing or bool(freed)
            return await self._fall_back(self._opted_out[1], terms.end, changed, freed)
        if eased := history.eased_since(unchanged, log):
            return self._opt_out(dispatch, f"{eased} was amended by our operator")
        if isinstance(terms, DispatchTerms):
            return await self._take(dispatch, terms, earlier)
        if terms.code is Code.TARGET_MISMATCH:
            self._let_go(self._withdraw)
        elif not terms.opt_in:
            self._opted_out = dispatch.modification, terms
            await self._fall_back(terms, terms.end)
        return terms

    async def _take(
        self, dispatch: Dispatch, terms: DispatchTerms, earlier: Sequence["Promise"]
    ) -> Decision:
        editor, now = self._editor, self._editor.calendar()
        has_opt_in = bool(self._accepted and self._accepted.modification == dispatch.modification)
        never_held = all(part.state == "refused" for part in editor.parts.values())
        if terms.span.end <= now and never_held and not has_opt_in:
            return self._opt_out(dispatch, "it was over before it was seen")
        senior = [other for other in earlier if other.terms and other.terms.supersede(terms)]
        replaced = [other.terms.span for other in senior if other.terms]
        wanted, at_issue = windows(terms, replaced, now), windows(terms, replaced, terms.issued)
        # What is now let go may have replaced it whole, in which case the log has no trace of it.
        held = [part.due for other in earlier if other.lets_go for part in other.live]
        unheld = (it.ramp.due for it in at_issue if not any(x <= it.ramp.due for x in held))
        if never_held and not has_opt_in and any(due <= now for due in unheld):
            return self._opt_out(dispatch, "its target was due before it was seen")
        made = None if self._windows is None else [w for w in self._windows if w.step.end > now]
        if self._editing or wanted != made:
            self._editing = True
            self._look_as_far_as([window.step.end for window in wanted])
            owed = bool(has_opt_in and self.terms) or any(other.lets_go for other in earlier)
            try:
                if not (has_opt_in and self.terms):
                    _keep_refusal(editor, dispatch.modification)
                asked = [
                    replace(
                        window, owed=owed, strict=not (owed or self._was_promised(window, dispatch))
                    )
                    for window in wanted
                ]
                await editor.tighten(asked, parts.stem(dispatch.id))
                await editor.note_delay(terms.delay)
            except EditRefusedError as error:
                self._undo_refused = None
                return await self._fall_back(self._opt_out(dispatch, str(error)), terms.end)
            self._let_go(partial(editor.loosen, [part for it in senior for part in it.live]))
            if dispatch.wants_answer and self._answered != dispatch.modification:
                self._release, self._holds_on = None, editor.holds_more
        self.terms, self._windows, self._accepted = terms, wanted, dispatch
        return COMMITTED

    def _was_promised(self, window: Window, dispatch: Dispatch) -> bool:
        """Whether a part holds it, or did so until it was replaced or left the server's list."""
        logged, now = self._editor.parts.values(), self._editor.calendar()
        dropped = {parts.label(part).modification for part in logged if part.state == "cancelled"}
        if dispatch.modification in dropped | history.whole(logged):
            return True
        lasting = (part for part in self.live if part.end > window.step.begin)
        return any(Pair(part, window).holds_already(now) for part in lasting)

    def _freed(self, earlier: Sequence["Promise"], end: datetime) -> dict[str, Window]:
        """What the old promise owes again, now that an event which replaced it lets go."""
        old, now = self._accepted, self._editor.calendar()
        if not (old and (terms := self.accepted_terms) and any(it.lets_go for it in earlier)):
            return {}
        taken = [it.terms.span for it in earlier if it.terms and it.terms.supersede(terms)]
        taken += [*(SignalSpan(it.due, it.end) for it in self.live), SignalSpan(end, terms.end)]
        freed: dict[str, Window] = {}
        for window in windows(terms, [it for it in taken if it.begin < it.end], now):
            label = f"{old.modification}/{window.step.number}of{terms.steps[-1].number}"
            id = parts.unused_id(
                parts.stem(old.id) + label, self._editor.parts.keys() | freed.keys()
            )
            freed[id] = replace(window, owed=True)
        return freed

    async def _fall_back(
        self,
        decision: Decision,
        end: datetime,
        changed: bool = True,
        freed: dict[str, Window] | None = None,
    ) -> Decision:
        """The old promise stands, but does not outlast the event."""
        if not changed:
            return decision
        editor, now = self._editor, self._editor.calendar()
        standing = parts.live(self._standing or (), now)
        self._editing = True
        if self._undo_refused is None or self._undo_refused[0] <= now:
            was = {part.id: history.window_of(part, end) for part in standing if part.due < end}
            try:
                await editor.restore(was | (freed or {}))
                self._undo_refused = None
            except EditRefusedError as error:
                why = f"The earlier promise could not be put back: {error}"
                self._undo_refused = now + UNDO_AGAIN, why
        self._release = partial(
            self._trim, {part.id for part in standing} | editor.added_again, end
        )
        return decision

    async def _trim(self, standing: set[str], end: datetime) -> None:
        await self._editor.cancel([part for part in self.live if part.id not in standing])
        await self._editor.end_by(end)

    def _wind_up(self, dispatch: Dispatch) -> None:
        """An event that began after a random delay ends after the same one."""
        now, terms = self._editor.calendar(), dispatch.terms
        if isinstance(terms, Decision) and self._accepted:
            terms = self._accepted.terms
        if isinstance(terms, DispatchTerms) and (
            dispatch.status == "completed" or (terms.delay and terms.span.begin <= now)
        ):
            self._let_go(partial(self._editor.end_by, min(now + terms.delay, terms.end)))
        elif isinstance(terms, Decision) and self.in_force and (delay := parts.delay(self.live)):
            self._let_go(partial(self._editor.end_by, now + delay))
        else:
            self._let_go(self._withdraw)

    def _let_go(self, release: Release) -> None:
        self._release, self._editing, self._undo_refused = release, True, None

    async def _withdraw(self) -> None:
        await self._editor.cancel(self.live)

    def _opt_out(self, dispatch: Dispatch, reason: str) -> Decision:
        if self._opted_out is None or self._opted_out[0] != dispatch.modification:
            self._opted_out = dispatch.modification, Decision(False, reason)
        return self._opted_out[1]


def _keep_refusal(editor: Editor, modification: int) -> None:
    """Neither a restart nor a lost answer asks again for what the log has refused."""
    newest = next(iter(editor.parts.values()), None)
    if newest and newest.state == "refused" and parts.label(newest).modification == modification:
        raise EditRefusedError(refusal(newest))
