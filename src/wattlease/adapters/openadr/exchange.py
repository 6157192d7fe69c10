"""Single requests to the grid's server, in openleadr's messages."""

import ssl
from datetime import UTC, datetime
from functools import cache, partial
from http import HTTPStatus
from typing import Any
from xml.etree.ElementTree import Element, fromstring
from xml.sax.saxutils import escape

import aiohttp
from openleadr import OpenADRClient, messaging, objects

from wattlease.adapters.openadr.elements import Code, find_all, text_at
from wattlease.adapters.openadr.settings import OpenAdrSettings
from wattlease.adapters.openadr.signatures import SignatureCheck
from wattlease.system.trust import trust_as_given

PROFILE_CIPHERS = ("ECDHE-ECDSA-AES128-SHA256", "AES128-SHA256")
"""The two suites that a server may insist on. Python offers no suite without forward secrecy."""


class NoReplyError(Exception):
    """The registration may still be good."""


def tls_context(settings: OpenAdrSettings) -> ssl.SSLContext:
    """Raises `ValueError`. The profile's suites come last, for servers that have no better."""
    context = trust_as_given(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    usual = [cipher["name"] for cipher in context.get_ciphers()]
    context.set_ciphers(":".join([*usual, *PROFILE_CIPHERS]))
    try:
        context.load_verify_locations(settings.ca_file)
        context.load_cert_chain(settings.cert_file, settings.key_file, password="")
    except OSError as error:
        files = f"{settings.ca_file}, {settings.cert_file} and {settings.key_file}"
        raise ValueError(f"openadr: cannot load {files} as unencrypted PEM: {error}") from error
    return context


class Ven(OpenADRClient):  # type: ignore[misc]
    """openleadr's client with a transport of ours. Its own hides failures, and reads only UTF-8."""

    def __init__(self, settings: OpenAdrSettings) -> None:
        self._signatures = settings.vtn_fingerprint and _check_for(settings.vtn_fingerprint)
        # openleadr's templates escape nothing.
        super().__init__(
            ven_name=escape(settings.ven_name),
            ven_id=settings.ven_id and escape(settings.ven_id),
            vtn_url=settings.vtn_url,
            cert=settings.cert_file,
            key=settings.key_file,
            disable_signature=not settings.sign_messages,
            show_fingerprint=False,
        )
        self.client_session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls_context(settings)),
            headers={"content-type": "application/xml"},
            timeout=aiohttp.ClientTimeout(total=settings.reply_s),
        )

    async def ask(self, service: str, message_kind: str, **fields: object) -> Element:
        reply = await self.tell(service, message_kind, **fields)
        if reply is None:
            raise NoReplyError(f"the server's reply to {message_kind} is empty")
        return reply

    async def tell(self, service: str, message_kind: str, **fields: object) -> Element | None:
        """None if the server takes it without a word."""
        message = self._create_message(message_kind, **{"ven_id": self.ven_id} | fields)
        return await self._post(service, message)

    async def _post(self, service: str, message: str) -> Element | None:
        try:
            async with self.client_session.post(f"{self.vtn_url}/{service}", data=message) as reply:
                content = await reply.read()
            if reply.status not in (HTTPStatus.OK, HTTPStatus.NO_CONTENT):
                raise ValueError(f"HTTP status {reply.status}")
            return self._checked(content) if content else None
        except Exception as error:  # From TLS, HTTP, the schema or the signature.
            raise NoReplyError(f"no valid reply from {service}: {error!r}") from error

    def _checked(self, content: bytes) -> Element:
        messaging.validate_xml_schema(content)
        if self._signatures:
            (message,) = self._signatures.signed_object(content)
        else:
            (message,) = find_all(fromstring(content), "oadrSignedObject/*")
        return message


@cache
def _check_for(fingerprint: str) -> SignatureCheck:
    """One for the process, so that a message cannot be replayed into the next registration."""
    return SignatureCheck(fingerprint, partial(datetime.now, UTC), datetime.now(UTC))


def acknowledgement(request_id: str = "", code: Code = Code.OK) -> Any:
    return objects.Response(int(code), code.name, escape(request_id))


def complaint(message: Element) -> str | None:
    """The error that a reply states, if any."""
    code = text_at(message, "eiResponse/responseCode")
    if not code or code.startswith("2"):
        return None
    return f"the server answered {code}: {text_at(message, 'eiResponse/responseDescription')}"
