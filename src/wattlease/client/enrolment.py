"""How a node with no keys gets them: it finds the cluster's authority, then shows its token."""

import ssl
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass

import msgspec

from wattlease.api.errors import ApiError
from wattlease.api.routes import AUTHORITY_PATH, ENROL_PATH
from wattlease.client.failover import Failover, loop_time
from wattlease.client.link import HttpAnswer, HttpLink, Message
from wattlease.security.enrolment import Application, Welcome, pinned
from wattlease.security.profile import CURVE


@dataclass(repr=False)
class _Pinned:
    """With no authority it believes anyone, and so must be given no token."""

    authority: bytes | None = None
    token: str = ""
    server_name: None = None

    def secret(self) -> str:
        return self.token

    def tls(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.set_ecdh_curve(CURVE)
        # The authority signs only controllers, so any name or address that reaches one will do.
        context.check_hostname = False
        if self.authority is None:
            context.verify_mode = ssl.CERT_NONE
        else:
            context.load_verify_locations(cadata=self.authority)
        return context


async def enrol(
    controllers: Sequence[str], token: str, application: Application, timeout_s: float
) -> Welcome:
    """Raises `ApiError`. It is safe to repeat with the same application."""
    until = loop_time() + timeout_s
    authority = await _authority(controllers, token, until)
    message = Message("POST", ENROL_PATH, msgspec.json.encode(application))
    async with _linked(_Pinned(authority, token)) as link:
        _, body = await Failover(controllers, link.send).race(message, until, urgent=False)
    return msgspec.json.decode(body, type=Welcome)


async def _authority(controllers: Sequence[str], token: str, until: float) -> bytes:
    """Fetched with no trust and no secret, then checked against the token."""
    async with _linked(_Pinned()) as link:

        async def send(address: str, message: Message) -> HttpAnswer:
            outcome, _ = await link.send(address, message)
            if isinstance(outcome, bytes):
                why = f"{address} is not of the cluster that made this token, or has new keys"
                outcome = pinned(token, outcome) or ApiError("unauthorized", why)
            return HttpAnswer(outcome, None)

        fetch = Message("GET", AUTHORITY_PATH)
        _, authority = await Failover(controllers, send).race(fetch, until, urgent=False)
    return authority


@asynccontextmanager
async def _linked(trust: _Pinned) -> AsyncIterator[HttpLink]:
    link = HttpLink(trust)
    try:
        yield link
    finally:
        await link.close()
