"""The grid's report service. It runs beside the polling, which none of its failures may delay."""

import asyncio
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Any, NamedTuple
from xml.etree.ElementTree import Element
from xml.sax.saxutils import escape

from openleadr import objects, utils

from wattlease.adapters.openadr.elements import Code, find_all, kind, text_at
from wattlease.adapters.openadr.exchange import NoReplyError, Ven, acknowledgement, complaint
from wattlease.adapters.openadr.settings import OpenAdrSettings
from wattlease.adapters.openadr.subscriptions import (
    LONGEST_PERIOD,
    REPORT_ID,
    ReportSample,
    Subscription,
)
from wattlease.adapters.openadr.telemetry import POINTS, Telemetry
from wattlease.system.logs import Log

MAX_WAITING = 100
OFFER_AGAIN_S = 5.0
UNASKED = "0"
"""The request that an offer names if nobody has asked for it."""

Chore = Callable[[], Awaitable[object]]


class _Served(NamedTuple):
    subscription: Subscription
    held: list[ReportSample]
    task: asyncio.Task[None]


class Reporter:
    def __init__(self, ven: Ven, settings: OpenAdrSettings, telemetry: Telemetry, log: Log) -> None:
        self._ven = ven
        self._log = log
        self._chores: asyncio.Queue[Chore] = asyncio.Queue(MAX_WAITING)
        self.has_tried = asyncio.Event()
        self._telemetry = telemetry
        self._served: dict[str, _Served] = {}
        for point in POINTS:
            ven.add_report(
                lambda: None,  # openleadr only describes the report.
                resource_id=point.name,
                r_id=point.name,
                report_specifier_id=REPORT_ID,
                report_type=point.report_type,
                reading_type=point.reading_type,
                measurement=_watts(settings),
                sampling_rate=objects.SamplingRate(timedelta(seconds=1), LONGEST_PERIOD),
                report_duration=timedelta(hours=1),
            )

    async def run(self) -> None:
        try:
            await self._offer_until_taken(UNASKED)
            while True:
                await self._attempt(await self._chores.get())
        finally:
            for served in self._served.values():
                served.task.cancel()

    def receive(self, message: Element) -> None:
        """Take a polled message, if it is about reports."""
        match kind(message):
            case "oadrCreateReport":
                self._queue(partial(self._create, message, text_at(message, "requestID")))
            case "oadrCancelReport":
                self._queue(partial(self._cancel, message))
            case "oadrRegisterReport":
                self._queue(partial(self._decline, text_at(message, "requestID")))

    def _queue(self, chore: Chore) -> None:
        if self._chores.full():
            self._chores.get_nowait()
        self._chores.put_nowait(chore)

    async def _attempt(self, chore: Chore) -> bool:
        try:
            await chore()
        except Exception as error:
            # openleadr raises whatever its templates trip over.
            self._log.rarely("reports_failing", why=repr(error))
            return False
        finally:
            self.has_tried.set()
        return True

    async def _offer_until_taken(self, id: str) -> None:
        while not await self._attempt(partial(self._offer, id)):
            await asyncio.sleep(OFFER_AGAIN_S)

    async def _offer(self, id: str) -> None:
        for report in self._ven.reports:
            report.created_date_time, report.report_request_id = datetime.now(UTC), escape(id)
        fields = {"request_id": utils.generate_id(), "reports": self._ven.reports}
        reply = await self._ven.ask("EiReport", "oadrRegisterReport", **fields)
        if why := complaint(reply):
            raise NoReplyError(why)
        if find_all(reply, "oadrReportRequest"):
            request_id = text_at(reply, "eiResponse/requestID")
            self._queue(partial(self._create, reply, request_id, just_offered=True))

    async def _create(self, message: Element, request_id: str, just_offered: bool = False) -> None:
        code, confirmed = Code.OK, asyncio.Event()
        for request in find_all(message, "oadrReportRequest"):
            id = text_at(request, "reportRequestID")
            try:
                subscription = Subscription.read(request)
            except (ValueError, OverflowError) as error:
                self._log.rarely("report_declined", id=id, why=str(error))
                code = Code.INVALID_DATA
                continue
            if id in self._served:
                self._served[id].task.cancel()
            held: list[ReportSample] = []
            if subscription.points:
                serving = self._serve(id, subscription, held)
            else:
                serving = self._offer_again(id, subscription, confirmed, just_offered)
            self._served[id] = _Served(subscription, held, asyncio.create_task(serving))
        try:
            await self._confirm("oadrCreatedReport", request_id, code)
        finally:
            confirmed.set()

    async def _offer_again(
        self, id: str, subscription: Subscription, confirmed: asyncio.Event, just_offered: bool
    ) -> None:
        """A request in the reply to an offer has had its first, or the two would never end."""
        await confirmed.wait()
        if not just_offered:
            await asyncio.sleep((subscription.begin - datetime.now(UTC)).total_seconds())
            await self._offer_until_taken(id)
        while subscription.report_s:
            await asyncio.sleep(subscription.report_s)
            await self._offer_until_taken(id)
        del self._served[id]

    async def _serve(self, id: str, subscription: Subscription, held: list[ReportSample]) -> None:
        async for _ in subscription.reports(self._telemetry, held):
            self._hand_over(id, held)
        del self._served[id]

    async def _cancel(self, message: Element) -> None:
        """What has been sampled is still sent."""
        for node in find_all(message, "reportRequestID"):
            id = (node.text or "").strip()
            if served := self._served.pop(id, None):
                served.task.cancel()
                if text_at(message, "reportToFollow") in ("true", "1"):
                    served.held.extend(await served.subscription.sample(self._telemetry))
                self._hand_over(id, served.held)
        await self._confirm("oadrCanceledReport", text_at(message, "requestID"))

    async def _confirm(self, message_kind: str, request_id: str, code: Code = Code.OK) -> None:
        pending = [{"report_request_id": escape(id)} for id in self._served]
        fields = {"response": acknowledgement(request_id, code), "pending_reports": pending}
        await self._ven.tell("EiReport", message_kind, **fields)

    def _hand_over(self, id: str, held: list[ReportSample]) -> None:
        if held:
            self._queue(partial(self._send, id, list(held)))
            held.clear()

    async def _send(self, id: str, samples: list[ReportSample]) -> None:
        intervals = [
            objects.ReportInterval(at, objects.ReportPayload(point, watts))
            for point, at, watts in samples
        ]
        report = objects.Report(
            REPORT_ID, "TELEMETRY_USAGE", escape(id), dtstart=samples[0].at, intervals=intervals
        )
        fields = {"request_id": utils.generate_id(), "reports": [report]}
        reply = await self._ven.ask("EiReport", "oadrUpdateReport", **fields)
        for cancellation in find_all(reply, "oadrCancelReport"):
            await self._cancel(cancellation)

    async def _decline(self, request_id: str) -> None:
        fields = {"response": acknowledgement(request_id), "report_requests": []}
        await self._ven.tell("EiReport", "oadrRegisteredReport", **fields)


def _watts(settings: OpenAdrSettings) -> Any:
    supply = objects.PowerAttributes(settings.hertz, settings.voltage, ac=settings.hertz > 0)
    return objects.Measurement("powerReal", "RealPower", "W", scale="none", power_attributes=supply)
