"""One registration with the grid's server (the VTN)."""

import asyncio
from contextlib import suppress
from xml.etree.ElementTree import Element
from xml.sax.saxutils import escape

from wattlease.adapters.openadr.dispatch import Decision, Dispatch
from wattlease.adapters.openadr.elements import kind, text_at
from wattlease.adapters.openadr.exchange import (
    REPLY_S,
    NoReplyError,
    acknowledgement,
    complaint,
    connect,
    exchange,
    send,
)
from wattlease.adapters.openadr.reporting import Reporter
from wattlease.adapters.openadr.settings import OpenAdrSettings
from wattlease.adapters.openadr.telemetry import Telemetry
from wattlease.system.logs import Log

HEAD_START_S = 1.0
"""A server expects our offer of reports before the first poll, but events cannot wait long."""


class SessionOverError(Exception):
    pass


class VtnSession:
    def __init__(self, settings: OpenAdrSettings, telemetry: Telemetry, log: Log) -> None:
        self._ven = connect(settings)
        self._signs = settings.sign_messages
        self._reporter = Reporter(self._ven, settings, telemetry, log)
        self.ven_id = settings.ven_id or ""

    async def open(self) -> float:
        """Register, and offer the reports. Returns the polling period that the server asks for."""
        ven = self._ven
        reply, _ = await exchange(ven.create_party_registration(xml_signature=self._signs))
        if not ven.registration_id:
            raise SessionOverError("the server refused to register us")
        self.ven_id = text_at(reply, "venID") or self.ven_id
        ven.ven_id = escape(self.ven_id)
        ven.report_queue_task = asyncio.create_task(self._reporter.run())
        with suppress(TimeoutError):
            await asyncio.wait_for(self._reporter.has_tried.wait(), HEAD_START_S)
        return float(ven.poll_frequency.total_seconds())

    async def close(self) -> None:
        await self._ven.stop()

    async def request_events(self) -> Element:
        """A message that lists all our events, whether or not they have been sent before."""
        message, _ = await exchange(self._ven.request_event())
        await self._check_standing(message)
        # openleadr's server sends a bare response in place of an empty list.
        if kind(message) not in ("oadrDistributeEvent", "oadrResponse"):
            raise NoReplyError(f"the server sent {kind(message)} in place of its events")
        return message

    async def poll(self) -> Element | None:
        """Fetch one message. Returns it if it lists events, and deals with any other."""
        message, parsed = await exchange(self._ven.poll())
        await self._check_standing(message)
        if kind(message) == "oadrCancelPartyRegistration":
            await asyncio.wait_for(self._ven.on_cancel_party_registration(parsed[1]), REPLY_S)
            raise SessionOverError("the server cancelled our registration")
        self._reporter.receive(message, parsed)
        return message if kind(message) == "oadrDistributeEvent" else None

    async def answer(self, request_id: str, dispatch: Dispatch, decision: Decision) -> None:
        response = {
            "response_code": int(decision.code),
            "response_description": "OK" if decision.opt_in else escape(decision.reason),
            "request_id": escape(request_id),
            "event_id": escape(dispatch.id),
            "modification_number": dispatch.modification,
            "opt_type": "optIn" if decision.opt_in else "optOut",
        }
        fields = {"response": acknowledgement(), "event_responses": [response]}
        await exchange(send(self._ven, "EiEvent", "oadrCreatedEvent", **fields))

    async def _check_standing(self, message: Element) -> None:
        if kind(message) == "oadrRequestReregistration":
            await send(self._ven, "EiRegisterParty", "oadrResponse", response=acknowledgement())
            raise SessionOverError("the server asked us to register again")
        if why := complaint(message):
            raise SessionOverError(why)
