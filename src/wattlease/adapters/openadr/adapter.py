"""The adapter's loop: poll the grid, settle its events with the cluster, and answer.

openleadr's own loop opts out of every event, active ones too, when a handler raises once.
"""

import asyncio
import math
from datetime import UTC, datetime
from functools import partial
from xml.etree.ElementTree import Element

from wattlease.adapters.openadr.dispatch import EventReader
from wattlease.adapters.openadr.elements import text_at
from wattlease.adapters.openadr.exchange import NoReplyError
from wattlease.adapters.openadr.registration import VenRegistration
from wattlease.adapters.openadr.session import VtnSession
from wattlease.adapters.openadr.settings import OpenAdrSettings
from wattlease.adapters.openadr.telemetry import Telemetry
from wattlease.adapters.openadr.tracker import EventTracker
from wattlease.client.asynchronous import AsyncClient
from wattlease.model.site import Site
from wattlease.system import clock
from wattlease.system.logs import Log

CALL_S = 2.0
"""How long a call to the cluster may hold up polling. It covers a failover."""
SYNC_S = 30.0
"""How often the whole list of events is asked for, in case a message was lost."""
REGISTER_S = 2.0
"""The least time between two attempts to register."""
FORGOTTEN_S = 30.0
"""After this long with no valid reply we register again: a server may refuse a stranger in HTTP."""

_calendar = partial(datetime.now, UTC)


class OpenAdrAdapter:
    def __init__(
        self, site: Site, settings: OpenAdrSettings, client: AsyncClient, log: Log
    ) -> None:
        self._site = site
        self._settings = settings
        self._client = client
        self._log = log
        self._tracker = EventTracker(
            client, log, implied_cancel=settings.implied_cancel, poll_s=settings.poll_s
        )
        self._session: VtnSession | None = None
        self._registration = VenRegistration()
        self._heard_at = self._register_at = self._sync_at = -math.inf
        self._polled_at: datetime | None = None

    async def run(self) -> None:
        """Runs until it is cancelled. What was promised stays promised."""
        await self._client.warm()
        try:
            task = asyncio.current_task()
            while not (task and task.cancelling()):  # A library's `wait_for` can swallow that.
                next_at = clock.now() + self._settings.poll_s
                await self._round()
                await asyncio.sleep(next_at - clock.now())
        finally:
            await self._hang_up()

    async def _round(self) -> None:
        try:
            if self._session is None and clock.now() >= self._register_at:
                await self._register()
            if self._session is not None:
                await self._listen(self._session)
            await self._tracker.work(self._session.answer if self._session else None, _calendar)
        except Exception as error:
            # openleadr raises whatever its parser trips over, and the grid must still be served.
            self._log.rarely("grid_not_answering", why=repr(error))
            # The server sends a change once, whether or not it arrives.
            self._sync_at = -math.inf
            if not isinstance(error, NoReplyError) or clock.now() > self._heard_at + FORGOTTEN_S:
                await self._hang_up()
            await self._tracker.work(None, _calendar)

    async def _register(self) -> None:
        self._register_at = clock.now() + REGISTER_S
        session = VtnSession(self._settings, Telemetry(self._client), self._log)
        try:
            await session.open(self._registration)
        except BaseException:
            await session.close()
            raise
        self._session, self._heard_at = session, clock.now()
        granted = session.registration
        if granted.id:
            self._log("registered", poll_s=self._settings.poll_s, server_asks=granted.poll_period)
        else:
            self._log.rarely("registration_refused", why=granted.refusal, trying=granted.ven_id)

    async def _listen(self, session: VtnSession) -> None:
        sent_at = _calendar()
        since = self._polled_at or sent_at
        if (news := await session.poll()) is not None:
            # It may not be the whole list, so that is asked for: after shedding, before answering.
            self._receive(session, news, since, whole=False)
            await self._tracker.work(None, _calendar)
            self._sync_at = -math.inf
        if clock.now() >= self._sync_at:
            await self._sync(session, since)
        self._polled_at, self._heard_at = sent_at, clock.now()

    async def _sync(self, session: VtnSession, since: datetime) -> None:
        """A server that cannot list its events must still be polled and answered."""
        try:
            listing = await session.request_events()
        except NoReplyError as error:
            self._log.rarely("events_not_listed", why=str(error))
            self._sync_at = clock.now() + self._settings.poll_s + REGISTER_S
            return
        if listing is None:
            self._tracker.receive_nothing()
        else:
            self._receive(session, listing, since, whole=True)
        self._sync_at = clock.now() + SYNC_S

    def _receive(self, session: VtnSession, message: Element, since: datetime, whole: bool) -> None:
        reader = EventReader(self._site, self._settings, session.registration.ven_id)
        self._tracker.receive(text_at(message, "requestID"), reader.read(message), since, whole)

    async def _hang_up(self) -> None:
        session, self._session = self._session, None
        if session is not None:
            self._registration = session.registration
            await session.close()
