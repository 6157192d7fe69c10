"""The grid's events that are still live, and what has been decided and said about each."""

from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, replace
from datetime import datetime

from wattlease.adapters.openadr import promises
from wattlease.adapters.openadr.dispatch import Dispatch, Terms
from wattlease.api.client import ApiError, AsyncClient
from wattlease.runtime.logs import Log

Answer = Callable[[str, Dispatch, bool], Awaitable[None]]
"""Tells the grid: the request's id, the event, and whether we opt in."""


@dataclass
class _Case:
    dispatch: Dispatch
    request_id: str
    opt_in: bool | None = None
    told: bool | None = None


class Desk:
    def __init__(self, client: AsyncClient, log: Log, *, implied_cancel: bool) -> None:
        self._client = client
        self._log = log
        self._implied_cancel = implied_cancel
        self._cases: dict[str, _Case] = {}
        self._listed: set[str] | None = None

    def receive(self, request_id: str, dispatches: Iterable[Dispatch], since: datetime) -> None:
        """Take the server's whole list, which held nothing new as of `since`."""
        listed = set()
        for dispatch in dispatches:
            listed.add(dispatch.id)
            case = self._cases.get(dispatch.id)
            if case is None or _version(dispatch) > _version(case.dispatch):
                self._cases[dispatch.id] = _Case(_dated(dispatch, since), request_id)
            elif _version(dispatch) == _version(case.dispatch):
                case.request_id, case.told = request_id, None
        if self._implied_cancel:
            self._listed = listed
            self._cases = {name: case for name, case in self._cases.items() if name in listed}

    async def work(self, answer: Answer | None, calendar: Callable[[], datetime]) -> None:
        """Settle each event, new ones first. What stays open is taken up in the next round."""
        try:
            for case in sorted(self._cases.values(), key=lambda case: case.opt_in is not None):
                await self._settle(case, answer, calendar())
            if self._listed is not None:
                await promises.cancel_absent(self._client, self._listed)
                self._listed = None
        except ApiError as error:
            self._log.rarely("cluster_not_answering", code=error.code, why=error.message)

    async def _settle(self, case: _Case, answer: Answer | None, now: datetime) -> None:
        dispatch = case.dispatch
        decision = await promises.settle(self._client, dispatch, now)
        if decision.opt_in != case.opt_in:
            case.opt_in = decision.opt_in
            self._log(
                "opt_in" if decision.opt_in else "opt_out",
                id=dispatch.id,
                modification=dispatch.modification,
                reason=decision.reason,
            )
        if (
            dispatch.wants_answer
            and dispatch.status != "completed"
            and case.told != decision.opt_in
        ):
            if answer is None:
                return
            await answer(case.request_id, dispatch, decision.opt_in)
            case.told = decision.opt_in
        if not _has_future(dispatch, now):
            del self._cases[dispatch.id]


def _version(dispatch: Dispatch) -> tuple[int, bool]:
    return dispatch.modification, dispatch.over


def _dated(dispatch: Dispatch, since: datetime) -> Dispatch:
    """A change is no older than the last poll: openleadr's server leaves its date as it was."""
    if dispatch.modification == 0 or not isinstance(dispatch.terms, Terms):
        return dispatch
    issued = max(dispatch.terms.issued, since)
    return replace(dispatch, terms=replace(dispatch.terms, issued=issued))


def _has_future(dispatch: Dispatch, now: datetime) -> bool:
    if dispatch.over or not isinstance(dispatch.terms, Terms):
        return False
    return any(step.end > now for step in dispatch.terms.steps)
