"""One registration with the grid's server (the VTN)."""

import asyncio
from contextlib import suppress
from xml.etree.ElementTree import Element
from xml.sax.saxutils import escape

from openleadr import utils

from wattlease.adapters.openadr import registration
from wattlease.adapters.openadr.dispatch import Decision, Dispatch
from wattlease.adapters.openadr.elements import kind, text_at
from wattlease.adapters.openadr.exchange import NoReplyError, Ven, acknowledgement, complaint
from wattlease.adapters.openadr.registration import VenRegistration
from wattlease.adapters.openadr.reporting import Reporter
from wattlease.adapters.openadr.settings import OpenAdrSettings
from wattlease.adapters.openadr.telemetry import Telemetry
from wattlease.system.logs import Log

HEAD_START_S = 1.0
"""A server expects our offer of reports before the first poll, but events cannot wait long."""
NOT_REGISTERED = "463"


class SessionOverError(Exception):
    pass


class VtnSession:
    def __init__(self, settings: OpenAdrSettings, telemetry: Telemetry, log: Log) -> None:
        self._ven, self._settings = Ven(settings), settings
        self._reporter = Reporter(self._ven, settings, telemetry, log)
        self.registration = VenRegistration()

    async def open(self, last: VenRegistration = VenRegistration()) -> None:  # noqa: B008
        """Register, and offer the reports.

        After a refusal we go on if we know our venID, as an earlier registration may still stand.
        """
        ven = self._ven
        granted = self.registration = await registration.register(ven, self._settings, last)
        if not granted.ven_id:
            raise SessionOverError(granted.refusal or "the server refused to register us")
        ven.ven_id = escape(granted.ven_id)
        ven.report_queue_task = asyncio.create_task(self._reporter.run())
        with suppress(TimeoutError):
            async with asyncio.timeout(HEAD_START_S):
                await self._reporter.has_tried.wait()

    async def close(self) -> None:
        await self._ven.stop()

    async def request_events(self) -> Element | None:
        """A message that lists all our events, or None if the server sends a bare response.

        openleadr's does so for an empty list, and also if it delivers events only when polled.
        """
        message = await self._ven.ask("EiEvent", "oadrRequestEvent", request_id=utils.generate_id())
        await self._check_standing(message)
        if kind(message) not in ("oadrDistributeEvent", "oadrResponse"):
            raise NoReplyError(f"the server sent {kind(message)} in place of its events")
        return message if kind(message) == "oadrDistributeEvent" else None

    async def poll(self) -> Element | None:
        """Fetch one message. Returns it if it has events, and deals with any other."""
        message = await self._ven.ask("OadrPoll", "oadrPoll")
        await self._check_standing(message)
        if kind(message) == "oadrCancelPartyRegistration":
            await self._confirm_cancellation(message)
        self._reporter.receive(message)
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
        reply = await self._ven.tell("EiEvent", "oadrCreatedEvent", **fields)
        # Any other error is about this event, and saying the same again would not mend it.
        code = "" if reply is None else text_at(reply, "eiResponse/responseCode")
        if code.startswith("5"):
            raise NoReplyError(f"the server answered {code}")
        if reply is not None and (code == NOT_REGISTERED or kind(reply) != "oadrResponse"):
            await self._check_standing(reply)

    async def _confirm_cancellation(self, message: Element) -> None:
        fields = {
            "response": acknowledgement(text_at(message, "requestID")),
            "registration_id": escape(text_at(message, "registrationID")),
        }
        with suppress(NoReplyError):
            await self._ven.tell(registration.SERVICE, "oadrCanceledPartyRegistration", **fields)
        self.registration = VenRegistration()
        raise SessionOverError("the server cancelled our registration")

    async def _check_standing(self, message: Element) -> None:
        if kind(message) == "oadrRequestReregistration":
            with suppress(NoReplyError):
                await self._ven.tell(
                    registration.SERVICE, "oadrResponse", response=acknowledgement()
                )
            raise SessionOverError("the server asked us to register again")
        if why := complaint(message):
            raise SessionOverError(why)
