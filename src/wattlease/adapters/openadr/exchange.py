"""Single requests to the grid's server, through openleadr's client."""

import asyncio
import ssl
from collections.abc import Awaitable
from contextvars import ContextVar
from typing import Any
from xml.etree.ElementTree import Element, fromstring
from xml.sax.saxutils import escape

import aiohttp
from openleadr import OpenADRClient, objects

from wattlease.adapters.openadr.elements import Code, find_all, text_at
from wattlease.adapters.openadr.settings import OpenAdrSettings

REPLY_S = 4.0
"""openleadr itself would wait 10 s, which is a whole deadline."""
PROFILE_CIPHERS = ("ECDHE-ECDSA-AES128-SHA256", "AES128-SHA256")
"""The two suites that a server may insist on. Python offers no suite without forward secrecy."""

_reply: ContextVar[str] = ContextVar("reply")
"""The XML that this task last got back, once its schema and signature have been checked."""


class NoReplyError(Exception):
    """The registration may still be good."""


def tls_context(settings: OpenAdrSettings) -> ssl.SSLContext:
    """Raises `ValueError`. The profile's suites come last, for servers that have no better."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    usual = [cipher["name"] for cipher in context.get_ciphers()]
    context.set_ciphers(":".join([*usual, *PROFILE_CIPHERS]))
    try:
        context.load_verify_locations(settings.ca_file)
        context.load_cert_chain(settings.cert_file, settings.key_file, password="")
    except OSError as error:
        files = f"{settings.ca_file}, {settings.cert_file} and {settings.key_file}"
        raise ValueError(f"openadr: cannot load {files} as unencrypted PEM: {error}") from error
    return context


def connect(settings: OpenAdrSettings) -> OpenADRClient:
    # openleadr's templates escape nothing.
    ven = OpenADRClient(
        ven_name=escape(settings.ven_name),
        ven_id=settings.ven_id and escape(settings.ven_id),
        vtn_url=settings.vtn_url,
        cert=settings.cert_file,
        key=settings.key_file,
        vtn_fingerprint=settings.vtn_fingerprint,
        disable_signature=not settings.sign_messages,
        show_fingerprint=False,
    )
    ven.add_hook("before_parse_xml", _reply.set)
    ven.client_session = aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=tls_context(settings)),
        headers={"content-type": "application/xml"},
    )
    return ven


async def exchange(call: Awaitable[Any]) -> tuple[Element, Any]:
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


async def send(ven: OpenADRClient, service: str, kind: str, **fields: object) -> Any:
    async with asyncio.timeout(REPLY_S):
        message = ven._create_message(kind, ven_id=ven.ven_id, **fields)
        return await ven._perform_request(service, message)


def acknowledgement(request_id: str = "") -> Any:
    return objects.Response(int(Code.OK), "OK", escape(request_id))


def complaint(message: Element) -> str | None:
    """The error that a reply states, if any."""
    code = text_at(message, "eiResponse/responseCode")
    if not code or code.startswith("2"):
        return None
    return f"the server answered {code}: {text_at(message, 'eiResponse/responseDescription')}"
