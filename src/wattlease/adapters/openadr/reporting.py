"""The grid's report service. It runs beside the polling, which none of its failures may delay."""

import asyncio
from collections.abc import Awaitable, Callable
from datetime import timedelta
from functools import partial
from typing import Any
from xml.etree.ElementTree import Element

from openleadr import objects, utils

from wattlease.adapters.openadr.elements import kind, text_at
from wattlease.adapters.openadr.exchange import (
    NoReplyError,
    Ven,
    acknowledgement,
    as_fields,
    complaint,
    exchange,
)
from wattlease.adapters.openadr.settings import OpenAdrSettings
from wattlease.adapters.openadr.telemetry import POINTS, Telemetry
from wattlease.system.logs import Log

MAX_WAITING = 100
OFFER_AGAIN_S = 5.0

Chore = Callable[[], Awaitable[object]]


class Reporter:
    def __init__(self, ven: Ven, settings: OpenAdrSettings, telemetry: Telemetry, log: Log) -> None:
        self._ven = ven
        self._log = log
        self._chores: asyncio.Queue[Chore] = asyncio.Queue(MAX_WAITING)
        self.has_tried = asyncio.Event()
        ven.pending_reports = self
        for point in POINTS:
            ven.add_report(
                partial(telemetry.read, point.name),
                resource_id=point.name,
                r_id=point.name,
                report_specifier_id="wattlease",
                report_type=point.report_type,
                reading_type=point.reading_type,
                measurement=_watts(settings),
                sampling_rate=objects.SamplingRate(timedelta(seconds=1), timedelta(hours=1)),
                report_duration=timedelta(hours=1),
            )

    async def run(self) -> None:
        self._ven.scheduler.start()
        while not await self._attempt(self._offer):
            await asyncio.sleep(OFFER_AGAIN_S)
        while True:
            await self._attempt(await self._chores.get())

    def receive(self, message: Element) -> None:
        """Take a polled message, if it is about reports."""
        match kind(message):
            case "oadrCreateReport":
                self._queue(lambda: exchange(self._ven.create_report(as_fields(message))))
            case "oadrCancelReport":
                self._queue(lambda: exchange(self._ven.cancel_report(as_fields(message))))
            case "oadrRegisterReport":
                self._queue(partial(self._decline, text_at(message, "requestID")))

    async def put(self, report: Any) -> None:
        """openleadr hands over each finished report here."""
        if report.intervals:
            self._queue(partial(self._send, report))

    def _queue(self, chore: Chore) -> None:
        if self._chores.full():
            self._chores.get_nowait()
        self._chores.put_nowait(chore)

    async def _attempt(self, chore: Chore) -> bool:
        try:
            await chore()
        except Exception as error:
            # openleadr raises whatever its parser trips over.
            self._log.rarely("reports_failing", why=repr(error))
            return False
        finally:
            self.has_tried.set()
        return True

    async def _offer(self) -> None:
        self._ven.scheduler.remove_all_jobs()
        self._ven.report_requests.clear()
        reply = await exchange(self._ven.register_reports(self._ven.reports))
        if why := complaint(reply):
            raise NoReplyError(why)

    async def _send(self, report: Any) -> None:
        fields = {"request_id": utils.generate_id(), "reports": [report]}
        reply = as_fields(await self._ven.ask("EiReport", "oadrUpdateReport", **fields))
        if "cancel_report" in reply:
            await exchange(self._ven.cancel_report(reply["cancel_report"]))

    async def _decline(self, request_id: str) -> None:
        fields = {"response": acknowledgement(request_id), "report_requests": []}
        await self._ven.tell("EiReport", "oadrRegisteredReport", **fields)


def _watts(settings: OpenAdrSettings) -> Any:
    supply = objects.PowerAttributes(settings.hertz, settings.voltage, ac=settings.hertz > 0)
    return objects.Measurement("powerReal", "RealPower", "W", scale="none", power_attributes=supply)
