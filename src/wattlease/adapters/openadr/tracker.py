"""The grid's events, and what has been decided and said about each."""

import math
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, replace
from datetime import datetime

from wattlease.adapters.openadr import parts
from wattlease.adapters.openadr.dispatch import Decision, Dispatch, DispatchTerms
from wattlease.adapters.openadr.elements import NEVER
from wattlease.adapters.openadr.promises import OUTDATED, Promise
from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.system.logs import Log

Answer = Callable[[str, Dispatch, Decision], Awaitable[None]]
"""Tells the grid: the request's id, the event, and our decision."""


@dataclass
class _Case:
    dispatch: Dispatch
    request_id: str
    promise: Promise
    decision: Decision | None = None
    told: Decision | None = None
    listed: bool = True
    finished: bool = False
    """Only another modification could call for any change."""


class EventTracker:
    def __init__(self, client: AsyncClient, log: Log, *, implied_cancel: bool) -> None:
        self._client = client
        self._log = log
        self._implied_cancel = implied_cancel
        self._cases: dict[str, _Case] = {}
        self._outdated: list[tuple[str, Dispatch]] = []
        self._has_list = False
        self._swept = not implied_cancel

    def receive(self, request_id: str, dispatches: Iterable[Dispatch], since: datetime) -> None:
        """Take the server's whole list, which held nothing new as of `since`."""
        listed = {dispatch.id: dispatch for dispatch in dispatches}
        self._has_list, self._outdated = True, []
        for dispatch in listed.values():
            self._take(request_id, dispatch, since)
        for name, case in self._cases.items():
            if name not in listed and case.listed:
                self._cases[name] = self._unlisted(case)

    def _take(self, request_id: str, dispatch: Dispatch, since: datetime) -> None:
        case = self._cases.get(dispatch.id)
        if case and dispatch.modification < case.dispatch.modification:
            self._outdated.append((request_id, dispatch))
        elif case and case.listed and _version(dispatch) <= _version(case.dispatch):
            case.request_id, case.told = request_id, None
        else:
            promise = case.promise if case else Promise(self._client)
            self._cases[dispatch.id] = _Case(_dated(dispatch, since), request_id, promise)

    def _unlisted(self, case: _Case) -> _Case:
        dispatch = replace(case.dispatch, wants_answer=False)
        if self._implied_cancel and not dispatch.over and not case.finished:
            self._log("implied_cancel", id=dispatch.id)
            dispatch = replace(dispatch, status="cancelled")
        return replace(case, dispatch=dispatch, listed=False)

    async def work(self, answer: Answer | None, calendar: Callable[[], datetime]) -> None:
        """Settle each event and tell the grid. What stays open is taken up in the next round."""
        try:
            for case in sorted(self._cases.values(), key=_turn):
                if await self._settle(case, calendar()) and answer is not None:
                    await self._tell(case, answer)
            if self._has_list and not self._swept:
                await self._sweep(calendar())
        except ApiError as error:
            self._log.rarely("cluster_not_answering", code=error.code, why=error.message)
        while answer is not None and self._outdated:
            request_id, dispatch = self._outdated.pop()
            if dispatch.wants_answer:
                await answer(request_id, dispatch, OUTDATED)

    async def _settle(self, case: _Case, now: datetime) -> bool:
        """False if the log changed under our hands, which need not hold up the other events."""
        if not case.finished:
            others = [other.promise for other in self._cases.values() if other is not case]
            try:
                self._decided(case, await case.promise.settle(case.dispatch, others, now), now)
            except ApiError as error:
                if error.code != "conflict":
                    raise
                self._log.rarely("trying_again", id=case.dispatch.id, why=error.message)
                return False
        if case.finished and not case.listed:
            del self._cases[case.dispatch.id]
        return True

    def _decided(self, case: _Case, decision: Decision, now: datetime) -> None:
        dispatch, terms = case.dispatch, case.promise.terms
        if decision != case.decision:
            what = "opt_in" if decision.opt_in else "opt_out"
            self._log(
                what, id=dispatch.id, modification=dispatch.modification, reason=decision.reason
            )
        case.decision = decision
        case.finished = not case.promise.standing and (terms is None or terms.span.end <= now)

    async def _tell(self, case: _Case, answer: Answer) -> None:
        dispatch, decision = case.dispatch, case.decision
        wanted = dispatch.wants_answer and dispatch.status != "completed"
        if wanted and decision is not None and decision != case.told:
            await answer(case.request_id, dispatch, decision)
            case.told = decision

    async def _sweep(self, now: datetime) -> None:
        """Cancel what left the server's list while no adapter ran."""
        stems = set(map(parts.stem, self._cases))
        for part in parts.live(await parts.read(self._client, parts.PREFIX), now):
            if parts.label(part).stem not in stems:
                self._log("implied_cancel", part=part.id)
                await self._client.cancel_event(part.id)
        self._swept = True


def _version(dispatch: Dispatch) -> tuple[int, bool]:
    return dispatch.modification, dispatch.over


def _turn(case: _Case) -> tuple[float, bool, datetime]:
    """An event comes before those that it may supersede, and otherwise new ones come first."""
    terms = case.dispatch.terms
    rank, begin = (
        (terms.rank, terms.span.begin) if isinstance(terms, DispatchTerms) else (math.inf, NEVER)
    )
    return rank, case.decision is not None, begin


def _dated(dispatch: Dispatch, since: datetime) -> Dispatch:
    """A change is no older than the last poll: openleadr's server leaves its date as it was."""
    if dispatch.modification == 0 or not isinstance(dispatch.terms, DispatchTerms):
        return dispatch
    issued = max(dispatch.terms.issued, since)
    return replace(dispatch, terms=replace(dispatch.terms, issued=issued))
