"""A server may sign its messages in any way that the schema allows."""

from datetime import timedelta, timezone

import pytest
import trustme
from lxml import etree
from lxml.builder import ElementMaker
from openleadr import utils
from signxml import XMLSigner, methods
from signxml.exceptions import InvalidSignature

from tests.adapters.openadr.messages import ei, oadr, pyld
from tests.api.fakes import NOON
from wattlease.adapters.openadr.elements import text_at
from wattlease.adapters.openadr.signatures import SignatureCheck

AUTHORITY = trustme.CA()
SERVER = AUTHORITY.issue_cert("vtn.example")
OWN, ISSUERS = (pem.bytes().decode() for pem in (SERVER.cert_chain_pems[0], AUTHORITY.cert_pem))
FINGERPRINT = utils.certificate_fingerprint(OWN)
dsp = ElementMaker(namespace="http://openadr.org/oadr-2.0b/2012/07/xmldsig-properties")
AT_NOON = NOON.isoformat().replace("+00:00", "Z")


def response(code):
    answer = ei.eiResponse(ei.responseCode(code), pyld.requestID("r"))
    return oadr.oadrSignedObject(oadr.oadrResponse(answer))


def signed(at=AT_NOON, chain=(OWN,), key=SERVER.private_key_pem, protected=True):
    body = response("200")
    body.set("Id", "body")
    protection = dsp.ReplayProtect(dsp.timestamp(at), dsp.nonce("1"), Id="once", Target="#body")
    exclusive = "http://www.w3.org/2001/10/xml-exc-c14n#"
    signature = XMLSigner(methods.detached, "ecdsa-sha256", c14n_algorithm=exclusive).sign(
        body,
        key=key.bytes(),
        cert=list(chain),
        reference_uri="#body",
        signature_properties=protection if protected else None,
    )
    parts = b"".join(map(etree.tostring, (signature, body)))
    return b'<o:oadrPayload xmlns:o="%s">%s</o:oadrPayload>' % (
        body.nsmap[body.prefix].encode(),
        parts,
    )


def check(fingerprint=FINGERPRINT, up_for=timedelta(hours=1)):
    return SignatureCheck(fingerprint, lambda: NOON, NOON - up_for)


ALLOWED = {
    "in UTC": signed(),
    "with an offset": signed(NOON.astimezone(timezone(timedelta(hours=-8))).isoformat()),
    "with no zone": signed(AT_NOON.removesuffix("Z")),
    "with nanoseconds and spaces": signed(f" {AT_NOON.replace('Z', '.123456789Z')}\n"),
    "by a slow clock": signed((NOON - timedelta(seconds=90)).isoformat()),
    "by a fast clock": signed((NOON + timedelta(seconds=90)).isoformat()),
    "with its issuer first": signed(chain=(ISSUERS, OWN)),
}


@pytest.mark.parametrize("way", ALLOWED)
def test_a_signed_message_is_taken_once(way):
    signatures = check()
    assert text_at(signatures.signed_object(ALLOWED[way]), "*/eiResponse/responseCode") == "200"
    with pytest.raises(ValueError, match="received before"):
        signatures.signed_object(ALLOWED[way])


def test_a_message_from_before_a_restart_cannot_be_replayed_after_it():
    with pytest.raises(ValueError, match="before the adapter started"):
        check(up_for=timedelta(seconds=60)).signed_object(ALLOWED["by a slow clock"])


def test_a_fingerprint_may_be_written_in_lower_case_and_without_colons():
    assert check(FINGERPRINT.lower().replace(":", "")).signed_object(signed()) is not None


STRANGER = AUTHORITY.issue_cert("vtn.example")
STRANGERS = STRANGER.cert_chain_pems[0].bytes().decode()
REFUSED = {
    "too old": signed((NOON - timedelta(minutes=6)).isoformat()),
    "changed": signed().replace(b">200<", b">500<"),
    "with no time": signed(protected=False),
    "by another": signed(chain=(STRANGERS,), key=STRANGER.private_key_pem),
    "by another, with our server's certificate": signed(
        chain=(STRANGERS, OWN), key=STRANGER.private_key_pem
    ),
    "unsigned": etree.tostring(oadr.oadrPayload(response("200"))),
}


@pytest.mark.parametrize("way", REFUSED)
def test_any_other_is_refused(way):
    with pytest.raises((ValueError, InvalidSignature)):
        check().signed_object(REFUSED[way])
