"""The grid partner's standing limits: each is booked, and then sent its limits one by one."""

from wattlease.client.asynchronous import ApiError
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.driver.clients import ClientContext, note_failure
from wattlease_lab.record import LimitAnswer, LimitSent, StandingLimitAnswer, StandingLimitSent
from wattlease_lab.scenario.schema import ScenarioStandingLimit


class LimitSender:
    def __init__(self, caller: ClientContext, standing: ScenarioStandingLimit) -> None:
        self._scheduler, self._history, self._api = caller
        self._standing = standing
        self.unanswered = False
        """Whether the booking waits for its answer."""

    async def play(self) -> None:
        standing, history = self._standing, self._history
        await history.until(standing.at_s)
        try:
            accepted = await self._book()
        except ApiError as error:
            note_failure(history, standing.id, error)
            return
        ends_s = [*(t_s for t_s, _ in standing.limits[1:]), standing.until_s]
        for (t_s, limit_mw), until_s in zip(standing.limits * accepted, ends_s, strict=False):
            await history.until(t_s)
            self._scheduler.spawn(self._send(t_s, limit_mw, until_s))

    async def _book(self) -> bool:
        standing, history = self._standing, self._history
        name, terms = standing.id, (standing.floor_mw, standing.deadline_s)
        from_s, until_s = standing.from_s, standing.until_s
        history.write(StandingLimitSent(history.now_s(), name, from_s, until_s, *terms))
        period = history.calendar(from_s), history.calendar(until_s)
        self.unanswered = True
        try:
            view = await self._api.book_standing_limit(StandingLimitRequest(name, *terms, *period))
        finally:
            self.unanswered = False
        accepted = view.result == "accepted"
        floor_mw = standing.floor_mw if accepted else view.feasible_floor_mw
        history.write(StandingLimitAnswer(history.now_s(), name, view.result, floor_mw))
        return accepted

    async def _send(self, t_s: float, limit_mw: float, until_s: float) -> None:
        """Its time in milliseconds is its number. It is given up at `until_s`."""
        name, history = self._standing.id, self._history
        mandatory_mw = self._standing.mandatory_mw if limit_mw == self._standing.floor_mw else None
        history.write(sent := LimitSent(history.now_s(), name, limit_mw, mandatory_mw))
        try:
            receipt = await self._api.set_limit(
                name,
                sent.sent_mw,
                mandatory=mandatory_mw is not None,
                number=round(t_s * 1000),
                sent_at=history.calendar(t_s),
                give_up_s=max(until_s - history.now_s(), 0.0),
            )
        except ApiError as error:
            if not error.undecided:
                history.write(LimitAnswer(history.now_s(), name, limit_mw, "refused"))
        else:
            firm_mw = receipt.latest.firm_mw if receipt.result == "accepted" else None
            history.write(LimitAnswer(history.now_s(), name, limit_mw, receipt.result, firm_mw))
