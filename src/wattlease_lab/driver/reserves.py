"""The grid partner's reserves: each is booked, its offer taken, and then called."""

from collections.abc import Callable

from wattlease.client.asynchronous import ApiError
from wattlease.model.reserves import ReserveRequest
from wattlease_lab.checks.findings import offer_id
from wattlease_lab.driver.clients import ClientContext, note_failure
from wattlease_lab.record import ReserveAnswer, ReserveCalled, ReserveSent
from wattlease_lab.scenario.schema import ScenarioReserve


class ReserveNegotiation:
    """`on_accept` is given the scenario's id for the reserve."""

    def __init__(
        self, caller: ClientContext, reserve: ScenarioReserve, on_accept: Callable[[str], None]
    ) -> None:
        _, self._history, self._api = caller
        self._reserve, self._on_accept = reserve, on_accept
        self.unanswered = False

    async def play(self) -> None:
        reserve, history = self._reserve, self._history
        await history.until(reserve.at_s)
        name = reserve.id
        try:
            answer = await self._book(name, reserve.mw)
            if answer.result == "refused" and reserve.take_offer and answer.feasible_mw:
                answer = await self._book(name := offer_id(name), answer.feasible_mw)
            if answer.result == "accepted":
                self._on_accept(reserve.id)
                if reserve.call_s is not None:
                    await history.until(reserve.call_s)
                    history.write(ReserveCalled(history.now_s(), name))
                    await self._api.call_reserve(name)
        except ApiError as error:
            note_failure(history, name, error)

    async def _book(self, name: str, mw: float) -> ReserveAnswer:
        reserve, history = self._reserve, self._history
        from_s, until_s = reserve.from_s, reserve.until_s
        terms = reserve.deadline_s, reserve.hold_s, reserve.trigger_hz, reserve.full_hz
        history.write(
            ReserveSent(history.now_s(), name, mw, from_s, until_s, *terms, reserve.recovered_s)
        )
        start, end = history.calendar(from_s), history.calendar(until_s)
        request = ReserveRequest(name, mw, start, end, *terms, reserve.recovered_s)
        self.unanswered = True
        try:
            view = await self._api.book_reserve(request)
        finally:
            self.unanswered = False
        answer = ReserveAnswer(history.now_s(), name, view.result, view.feasible_mw, view.reason)
        history.write(answer)
        return answer
