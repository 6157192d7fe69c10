"""Registering with the grid's server, which may remember an earlier registration or not.

Servers differ. One refuses a client that does not quote the registration that it has, and another
refuses one that quotes a registration that it has forgotten.
"""

from contextlib import suppress
from typing import NamedTuple
from xml.etree.ElementTree import Element
from xml.sax.saxutils import escape

from openleadr import utils

from wattlease.adapters.openadr.elements import text_at
from wattlease.adapters.openadr.exchange import NoReplyError, Ven, complaint
from wattlease.adapters.openadr.settings import OpenAdrSettings

SERVICE = "EiRegisterParty"


class VenRegistration(NamedTuple):
    ven_id: str = ""
    id: str = ""
    """Empty if the server gave none. It may still serve us under one that we have lost."""
    poll_period: str = ""
    refusal: str | None = None


async def register(ven: Ven, settings: OpenAdrSettings, last: VenRegistration) -> VenRegistration:
    """Raises `NoReplyError`."""
    if last.id and (renewed := await _create(ven, settings, last)).id:
        return renewed
    fresh = await _create(ven, settings, VenRegistration(settings.ven_id or ""))
    if fresh.id:
        return fresh
    with suppress(NoReplyError):
        query = ven.ask(SERVICE, "oadrQueryRegistration", request_id=utils.generate_id())
        if (known := _read(await query, fresh)).id:
            return await _create(ven, settings, known)
    return fresh._replace(ven_id=fresh.ven_id or last.ven_id)


async def _create(ven: Ven, settings: OpenAdrSettings, quoted: VenRegistration) -> VenRegistration:
    reply = await ven.ask(
        SERVICE,
        "oadrCreatePartyRegistration",
        request_id=utils.generate_id(),
        registration_id=escape(quoted.id) or None,
        ven_id=escape(quoted.ven_id) or None,
        ven_name=ven.ven_name,
        profile_name="2.0b",
        transport_name="simpleHttp",
        transport_address="",
        http_pull_model=True,
        report_only=False,
        xml_signature=settings.sign_messages,
    )
    return _read(reply, quoted)


def _read(reply: Element, quoted: VenRegistration) -> VenRegistration:
    refusal = complaint(reply)
    return VenRegistration(
        text_at(reply, "venID") or quoted.ven_id,
        "" if refusal else text_at(reply, "registrationID"),
        text_at(reply, "oadrRequestedOadrPollFreq/duration"),
        refusal,
    )
