"""The grid partner and the users: they send a scenario's events and jobs through the API."""

import asyncio
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.model.api import EventRequest
from wattlease.model.views import EventView
from wattlease_lab.checks.findings import offer_id
from wattlease_lab.driver.history import HistoryRecorder
from wattlease_lab.record import EventAnswer, EventCancelSent, EventSent, RequestFailed
from wattlease_lab.scenario.genesis import JobArrival
from wattlease_lab.scenario.schema import ScenarioEvent


class GridPartner:
    """`client` must keep trying for ever. `on_accept` is given the scenario's id for the event."""

    def __init__(
        self, client: AsyncClient, recorder: HistoryRecorder, on_accept: Callable[[str], None]
    ) -> None:
        self._client, self._recorder, self._on_accept = client, recorder, on_accept
        self.unanswered = 0

    async def play(self, event: ScenarioEvent) -> None:
        await self._recorder.until(event.at_s)
        view = await self._ask(event)
        if view and view.result == "refused" and event.take_offer and view.feasible_mw:
            offer = replace(
                event,
                id=offer_id(event.id),
                at_s=self._recorder.now_s(),
                drop_mw=view.feasible_mw,
                limit_mw=None,
                cancel_s=None,
            )
            view = await self._ask(offer)
        if view and view.result == "accepted":
            self._on_accept(event.id)
            if event.cancel_s is not None:
                await self._cancel(view.id, event.cancel_s)

    async def _ask(self, event: ScenarioEvent) -> EventView | None:
        recorder, start_s = self._recorder, event.at_s + event.notice_s
        terms = event.deadline_s, event.hold_s
        amounts = event.drop_mw, event.limit_mw
        hall = None if event.hall is None else str(event.hall)
        recorder.write(EventSent(recorder.now_s(), event.id, start_s, *terms, event.hall, *amounts))
        self.unanswered += 1
        try:
            request = EventRequest(event.id, *terms, *amounts, recorder.calendar(start_s), hall)
            view = await self._client.submit_event(request)
        except ApiError as error:
            _note_failure(recorder, event.id, error)
            return None
        finally:
            self.unanswered -= 1
        figures = view.baseline_mw, view.target_mw, view.feasible_mw
        recorder.write(EventAnswer(recorder.now_s(), view.id, view.result, *figures, view.reason))
        return view

    async def _cancel(self, event_id: str, at_s: float) -> None:
        await self._recorder.until(at_s)
        self._recorder.write(EventCancelSent(self._recorder.now_s(), event_id))
        try:
            await self._client.cancel_event(event_id)
        except ApiError as error:
            _note_failure(self._recorder, event_id, error)


async def submit_jobs(
    client: AsyncClient, recorder: HistoryRecorder, arrivals: Sequence[JobArrival]
) -> None:
    async def submit(arrival: JobArrival) -> None:
        try:
            await client.submit_job(arrival.id, arrival.spec)
        except ApiError as error:
            _note_failure(recorder, arrival.id, error)

    async with asyncio.TaskGroup() as submissions:
        for arrival in arrivals:
            await recorder.until(arrival.at_s)
            submissions.create_task(submit(arrival))


def _note_failure(recorder: HistoryRecorder, subject: str, error: ApiError) -> None:
    recorder.write(RequestFailed(recorder.now_s(), subject, error.code, error.message))
