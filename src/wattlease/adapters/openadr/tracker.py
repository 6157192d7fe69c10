"""The grid's events, and what has been decided and said about each."""

import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from datetime import datetime

from wattlease.adapters.openadr import parts
from wattlease.adapters.openadr.dispatch import Decision, Dispatch, DispatchTerms
from wattlease.adapters.openadr.elements import NEVER
from wattlease.adapters.openadr.exchange import NoReplyError
from wattlease.adapters.openadr.promises import COMMITTED, OUTDATED, Promise
from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.model.views import EventView
from wattlease.system import clock
from wattlease.system.logs import Log

Answer = Callable[[str, Dispatch, Decision], Awaitable[None]]
"""Tells the grid: the request's id, the event, and our decision."""
DROPPED = Decision(False, "the server no longer lists it")
DROP_NOTICES = 3
"""How often that is tried. A server that has forgotten the event may answer with an error."""


@dataclass
class _Case:
    dispatch: Dispatch
    request_id: str
    promise: Promise
    decision: Decision | None = None
    told: Decision | None = None
    asked_again: bool = False
    """The server has listed it since it was told, which asks for the answer once more."""
    told_at: float = -math.inf
    listed: bool = True
    idle: bool = False
    """Nothing is promised for it, nor will be without another modification."""
    finished: bool = False
    """It is idle, and too old for a restore to bring any of it back."""
    on_list: bool = False
    """It has been in the server's whole list, so leaving that list is a sure sign."""
    repeated: bool = False
    """The server gave it again when asked, so it keeps a list and does not only deliver."""
    adopted: bool = False
    """It is known only from the log."""
    known: bool = False
    """This run of the adapter saw an earlier modification."""
    notices: int = 0
    failures: int = 0
    """How often in a row the server has failed to take its answer."""


class EventTracker:
    def __init__(
        self, client: AsyncClient, log: Log, *, implied_cancel: bool, poll_s: float
    ) -> None:
        self._poll_s = poll_s
        self._client = client
        self._log = log
        self._implied_cancel = implied_cancel
        self._cases: dict[str, _Case] = {}
        self._outdated: list[tuple[str, Dispatch]] = []
        self._has_list = False
        self._asked = False
        """The server has been asked for its list since the whole log was last read."""
        self._may_let_go = False
        """An optIn has just been taken, which frees us of the terms before it."""

    def receive(
        self, request_id: str, dispatches: Iterable[Dispatch], since: datetime, whole: bool = True
    ) -> None:
        """Take events that were not there as of `since`. A poll may bring less than all."""
        listed = {dispatch.id: dispatch for dispatch in dispatches}
        self._outdated = []
        for dispatch in listed.values():
            known = dispatch.id in self._cases
            self._take(request_id, dispatch, since)
            self._cases[dispatch.id].on_list |= whole
            self._cases[dispatch.id].repeated |= whole and known
        if whole:
            self._asked = self._has_list = True
            for name in self._cases.keys() - listed.keys():
                self._unlist(self._cases[name], sure=self._cases[name].on_list)

    def receive_nothing(self) -> None:
        """The server was asked for its list and sent none, which need not mean an empty one."""
        self._asked = True
        for case in list(self._cases.values()):
            if case.repeated or case.idle:
                self._unlist(case, sure=False)

    def _take(self, request_id: str, dispatch: Dispatch, since: datetime) -> None:
        case = self._cases.get(dispatch.id)
        if case is None or case.adopted or (case.idle and not case.listed):
            promise = Promise(self._client)
            self._cases[dispatch.id] = _Case(_dated(dispatch, since), request_id, promise)
        elif dispatch.modification < case.dispatch.modification:
            self._outdated.append((request_id, dispatch))
        elif case.listed and _version(dispatch) <= _version(case.dispatch):
            case.request_id, case.asked_again, case.finished = request_id, True, False
        else:
            fresh = _Case(_dated(dispatch, since), request_id, case.promise, known=True)
            self._cases[dispatch.id] = replace(fresh, on_list=case.on_list, repeated=case.repeated)

    def _unlist(self, case: _Case, *, sure: bool) -> None:
        """Unless we are sure that the grid has dropped it too, it is told that we have."""
        if not case.listed:
            return
        if case.idle or case.dispatch.over:
            case.dispatch = replace(case.dispatch, wants_answer=False)
        elif self._implied_cancel:
            self._log("implied_cancel", id=case.dispatch.id)
            case.notices = DROP_NOTICES * (case.dispatch.wants_answer and not sure)
            case.dispatch = replace(case.dispatch, status="cancelled", wants_answer=False)
        case.listed = False

    async def work(self, answer: Answer | None, calendar: Callable[[], datetime]) -> None:
        """Settle each event and tell the grid. What stays open is taken up in the next round."""
        if self._asked:
            with self._or_next_round("cluster_not_answering"):
                await self._adopt(calendar())
        self._may_let_go = False
        await self._settle(answer, calendar)
        if self._may_let_go:
            await self._settle(answer, calendar)

    async def _settle(self, answer: Answer | None, calendar: Callable[[], datetime]) -> None:
        settled = [case for case in self._cases.values() if case.finished]
        # No event lets go of anything until those that take its place are in the log.
        for case in await self._tighten(calendar):
            with self._or_next_round("trying_again", id=case.dispatch.id):
                self._decided(case, await case.promise.finish(), calendar())
                settled.append(case)
        if answer is not None:
            await self._tell_all(settled, answer)
        for case in settled:
            if case.finished and not case.listed and not case.notices:
                del self._cases[case.dispatch.id]

    @contextmanager
    def _or_next_round(self, what: str, **fields: str) -> Iterator[None]:
        try:
            yield
        except ApiError as error:
            self._log.rarely(what, code=error.code, why=error.message, **fields)

    async def _tighten(self, calendar: Callable[[], datetime]) -> list[_Case]:
        """If the log cannot be read, the round is over.

        One event's error holds up no other, but for those from which it may have to take over.
        """
        ready: list[_Case] = []
        earlier: list[Promise] = []
        with self._or_next_round("cluster_not_answering"):
            for case in sorted((it for it in self._cases.values() if not it.finished), key=_turn):
                logged = await parts.read_whole(self._client, parts.stem(case.dispatch.id))
                if case.decision is None and not case.known:
                    case.dispatch = _dated_by_log(case.dispatch, logged)
                with self._or_next_round("trying_again", id=case.dispatch.id):
                    await case.promise.tighten(case.dispatch, logged, earlier, calendar)
                    ready.append(case)
                if not (ready and ready[-1] is case) and _may_be_resuming(case, calendar()):
                    ready = [it for it in ready if not _gives_way(it, case)]
                earlier.append(case.promise)
            return ready
        return []

    def _decided(self, case: _Case, decision: Decision, now: datetime) -> None:
        dispatch, promise = case.dispatch, case.promise
        if decision != case.decision:
            what = "opt_in" if decision.opt_in else "opt_out"
            self._log(
                what, id=dispatch.id, modification=dispatch.modification, reason=decision.reason
            )
        case.decision = decision
        case.idle = not promise.live and (promise.terms is None or promise.terms.end <= now)
        case.finished = case.idle and (promise.horizon or now) <= now

    async def _tell_all(self, cases: list[_Case], answer: Answer) -> None:
        """A failure can take all of `reply_s`, so it ends the round, and is last in the next.

        The round also ends once a poll is due, so news goes before the answers that are repeats.
        """
        until = clock.now() + self._poll_s
        try:
            while self._outdated and clock.now() < until:
                request_id, dispatch = self._outdated.pop()
                if dispatch.wants_answer:
                    await answer(request_id, dispatch, OUTDATED)
            for case in sorted(cases, key=_urgency):
                case.failures += 1
                await self._tell(case, answer)
                case.failures = 0
                if clock.now() >= until:
                    return
        except NoReplyError as error:
            self._log.rarely("answer_not_taken", why=str(error))

    async def _tell(self, case: _Case, answer: Answer) -> None:
        dispatch, decision = case.dispatch, case.decision
        wanted = dispatch.wants_answer and dispatch.status != "completed"
        if wanted and decision is not None and (decision != case.told or case.asked_again):
            await answer(case.request_id, dispatch, decision)
            case.told, case.asked_again, case.told_at = decision, False, clock.now()
            if decision is COMMITTED:
                self._may_let_go |= case.promise.opt_in_taken(dispatch.modification)
        elif case.notices:
            case.notices -= 1
            await answer(case.request_id, dispatch, DROPPED)
            case.notices = 0

    async def _adopt(self, now: datetime) -> None:
        """Take up what an earlier adapter or a restore left, and the server does not send."""
        live = defaultdict(list)
        for part in parts.live(await parts.read(self._client, parts.PREFIX), now):
            live[parts.label(part).stem].append(part)
        for stem in live.keys() - map(parts.stem, self._cases):
            newest = max(parts.label(part).modification for part in live[stem])
            dispatch = Dispatch(parts.event_id(stem), newest, "active", True, COMMITTED)
            case = _Case(dispatch, "", Promise(self._client), told=COMMITTED)
            self._cases[dispatch.id], case.adopted = case, True
            if self._has_list:
                self._unlist(case, sure=True)
        self._asked = False


def _version(dispatch: Dispatch) -> tuple[int, bool]:
    return dispatch.modification, dispatch.over


def _urgency(case: _Case) -> tuple[int, bool, float]:
    return case.failures, case.decision == case.told, case.told_at


def _turn(case: _Case) -> tuple[float, bool, datetime]:
    """An event comes before those that it may replace or make way for. Otherwise new first."""
    terms = case.dispatch.terms
    if isinstance(terms, Decision) and case.promise.accepted_terms:
        terms = case.promise.accepted_terms
    if case.dispatch.over or not isinstance(terms, DispatchTerms):
        return -math.inf, False, NEVER
    return terms.rank, terms.rank == math.inf and case.decision is not None, terms.span.begin


def _may_be_resuming(case: _Case, now: datetime) -> bool:
    """Whether its time has come, and none of its parts is in force."""
    terms = case.dispatch.terms
    if case.dispatch.over or not isinstance(terms, DispatchTerms):
        return False
    return terms.span.begin <= now < terms.span.end and not case.promise.in_force


def _gives_way(senior: _Case, junior: _Case) -> bool:
    """Whether `finish` may give up something in force that had replaced the other."""
    its, theirs = senior.dispatch.terms, junior.dispatch.terms
    if not (isinstance(its, DispatchTerms) and isinstance(theirs, DispatchTerms)):
        return senior.promise.lets_go
    return senior.promise.lets_go and its.supersede(theirs)


def _dated(dispatch: Dispatch, since: datetime) -> Dispatch:
    """A change is no older than the last poll: openleadr's server leaves its date as it was."""
    if dispatch.modification == 0 or not isinstance(dispatch.terms, DispatchTerms):
        return dispatch
    issued = max(dispatch.terms.issued, since)
    return replace(
        dispatch, terms=replace(dispatch.terms, issued=issued, stated=dispatch.terms.issued)
    )


def _dated_by_log(dispatch: Dispatch, logged: list[EventView]) -> Dispatch:
    """No poll bounds a change that came before a restart. Its date counts if it is seen to move."""
    terms = dispatch.terms
    asked = [at for part in logged if part.terms and (at := part.terms[0].changed_at)]
    if isinstance(terms, DispatchTerms) and terms.stated and asked and min(asked) < terms.stated:
        return replace(dispatch, terms=replace(terms, issued=terms.stated))
    return dispatch
