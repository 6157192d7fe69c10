"""One registration with the grid's server (the VTN). Everything that touches openleadr is here."""

import asyncio
import ssl
from collections.abc import Awaitable
from contextvars import ContextVar
from datetime import timedelta
from functools import partial
from typing import Any
from xml.etree.ElementTree import Element, fromstring
from xml.sax.saxutils import escape

from openleadr import OpenADRClient, objects

from wattlease.adapters.openadr.dispatch import Dispatch, find_all, text_at
from wattlease.adapters.openadr.settings import Settings
from wattlease.adapters.openadr.telemetry import POINTS, Telemetry

MAX_WAITING_REPORTS = 100
REPLY_S = 4.0
"""openleadr itself would wait 10 s, which is a whole deadline."""

_reply: ContextVar[str] = ContextVar("reply")
"""The XML that this task last got back, once its schema and signature have been checked."""


class NoReplyError(Exception):
    """The registration may still be good."""


class SessionOverError(Exception):
    pass


class _Outbox(asyncio.Queue[Any]):
    async def put(self, item: Any) -> None:
        if item.intervals and self.qsize() < MAX_WAITING_REPORTS:
            self.put_nowait(item)


def check_files(settings: Settings) -> None:
    """Raises `ValueError`. openleadr would only find out at each request."""
    try:
        context = ssl.create_default_context(cafile=settings.ca_file)
        context.load_cert_chain(settings.cert_file, settings.key_file, password="")
    except OSError as error:
        files = f"{settings.ca_file}, {settings.cert_file} and {settings.key_file}"
        raise ValueError(f"openadr: cannot load {files} as unencrypted PEM: {error}") from error


class Session:
    def __init__(self, settings: Settings, telemetry: Telemetry) -> None:
        self._ven = OpenADRClient(
            ven_name=escape(settings.ven_name),
            ven_id=settings.ven_id and escape(settings.ven_id),
            vtn_url=settings.vtn_url,
            cert=settings.cert_file,
            key=settings.key_file,
            ca_file=settings.ca_file,
            vtn_fingerprint=settings.vtn_fingerprint,
            disable_signature=not settings.sign_messages,
            show_fingerprint=False,
        )
        self._signs = settings.sign_messages
        self._ven.add_hook("before_parse_xml", _reply.set)
        self._ven.pending_reports = _Outbox()
        for point in POINTS:
            self._ven.add_report(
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

    async def open(self) -> float:
        """Register, and offer the reports. Returns the polling period that the server asks for."""
        ven = self._ven
        reply, _ = await _exchange(ven.create_party_registration(xml_signature=self._signs))
        if not ven.registration_id:
            raise SessionOverError("the server refused to register us")
        ven.ven_id = escape(text_at(reply, "venID"))
        await _exchange(ven.register_reports(ven.reports))
        ven.scheduler.start()
        ven.report_queue_task = asyncio.create_task(ven._report_queue_worker())
        return float(ven.poll_frequency.total_seconds())

    async def close(self) -> None:
        if self._ven.client_session is not None:
            await self._ven.stop()

    async def request_events(self) -> Element:
        """A message that lists all our events, whether or not they have been sent before."""
        message, _ = await _exchange(self._ven.request_event())
        await self._check_standing(message)
        return message

    async def poll(self) -> Element | None:
        """Fetch one message. Returns it if it lists events, and deals with any other."""
        if self._ven.report_queue_task.done():
            raise SessionOverError("sending reports failed")
        message, parsed = await _exchange(self._ven.poll())
        await self._check_standing(message)
        match _kind(message):
            case "oadrDistributeEvent":
                return message
            case "oadrCreateReport":
                await self._ven.create_report(parsed[1])
            case "oadrCancelReport":
                await self._ven.cancel_report(parsed[1])
            case "oadrRegisterReport":
                await self._decline_reports(text_at(message, "requestID"))
            case "oadrCancelPartyRegistration":
                await self._ven.on_cancel_party_registration(parsed[1])
                raise SessionOverError("the server cancelled our registration")
        return None

    async def answer(self, request_id: str, dispatch: Dispatch, opt_in: bool) -> None:
        # openleadr's templates escape nothing.
        opt, event_id = "optIn" if opt_in else "optOut", escape(dispatch.id)
        await _exchange(
            self._ven.created_event(escape(request_id), event_id, opt, dispatch.modification)
        )

    async def _check_standing(self, message: Element) -> None:
        if _kind(message) == "oadrRequestReregistration":
            await self._send("EiRegisterParty", "oadrResponse", "")
            raise SessionOverError("the server asked us to register again")
        code = text_at(message, "eiResponse/responseCode")
        if code and not code.startswith("2"):
            why = text_at(message, "eiResponse/responseDescription")
            raise SessionOverError(f"the server answered {code}: {why}")

    async def _decline_reports(self, request_id: str) -> None:
        await self._send("EiReport", "oadrRegisteredReport", request_id, report_requests=[])

    async def _send(self, service: str, kind: str, request_id: str, **fields: object) -> None:
        ven = self._ven
        response = objects.Response(200, "OK", escape(request_id))
        message = ven._create_message(kind, ven_id=ven.ven_id, response=response, **fields)
        await ven._perform_request(service, message)


async def _exchange(call: Awaitable[Any]) -> tuple[Element, Any]:
    """The reply, and what the call made of it. openleadr's calls do not say when they fail."""
    _reply.set("")
    try:
        async with asyncio.timeout(REPLY_S):
            parsed = await call
    except TimeoutError:
        raise NoReplyError(f"the server did not reply in {REPLY_S:g} s") from None
    if not _reply.get():
        raise NoReplyError("the server gave no valid reply")
    (message,) = find_all(fromstring(_reply.get()), "oadrSignedObject/*")
    return message, parsed


def _kind(message: Element) -> str:
    return message.tag.rpartition("}")[2]


def _watts(settings: Settings) -> Any:
    supply = objects.PowerAttributes(settings.hertz, settings.voltage, ac=settings.hertz > 0)
    return objects.Measurement("powerReal", "RealPower", "W", scale="none", power_attributes=supply)
