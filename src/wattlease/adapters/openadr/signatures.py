"""Checks the XML signatures of the grid's server.

openleadr's own check takes only what its own server writes: one certificate, two references, and a
time that ends in `Z` and is under 5 s old.
"""

from base64 import b64decode
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from hashlib import sha256
from xml.etree.ElementTree import Element, fromstring

from cryptography import x509
from signxml.verifier import SignatureConfiguration, XMLVerifier

from wattlease.adapters.openadr.elements import instant, kind, text_at

LONGEST_AGE = timedelta(minutes=5)
"""Room for a slow reply and for two clocks. Within it, the nonce is what stops a replay."""
SLOW_CLOCK = timedelta(seconds=2)
"""Nonces from before the adapter's start are unknown, so no message may be older than that by more
than this. A server may write its time in whole seconds."""


class SignatureCheck:
    def __init__(
        self, fingerprint: str, calendar: Callable[[], datetime], started: datetime
    ) -> None:
        self._known_since = started - SLOW_CLOCK
        self._hash_end, self._calendar = bytes.fromhex(fingerprint.replace(":", "")), calendar
        self._seen: set[tuple[datetime, str]] = set()

    def signed_object(self, content: bytes) -> Element:
        """The `oadrSignedObject` as it was signed. Raises `ValueError` or signxml's errors."""
        results = XMLVerifier().verify(
            content,
            x509_cert=self._certificate(fromstring(content)),
            expect_config=SignatureConfiguration(expect_references=True),
        )
        listed = results if isinstance(results, list) else [results]
        signed = [fromstring(it.signed_data) for it in listed if it.signed_xml is not None]
        self._refuse_replay(_only("ReplayProtect", signed))
        return _only("oadrSignedObject", signed)

    def _certificate(self, payload: Element) -> x509.Certificate:
        """A chain may come in any order."""
        for node in payload.iterfind(".//{*}X509Certificate"):
            if sha256(der := b64decode(node.text or "")).digest().endswith(self._hash_end):
                return x509.load_der_x509_certificate(der)
        raise ValueError("the message has no certificate with the fingerprint vtn_fingerprint")

    def _refuse_replay(self, protection: Element) -> None:
        stamp = instant(text_at(protection, "timestamp"), UTC), text_at(protection, "nonce")
        oldest = self._calendar() - LONGEST_AGE
        if stamp[0] < oldest:
            raise ValueError(f"the message was signed at {stamp[0]}: check both clocks")
        if stamp[0] < self._known_since:
            raise ValueError(f"the message was signed at {stamp[0]}, before the adapter started")
        if stamp in self._seen:
            raise ValueError("the message has been received before")
        self._seen = {stamp, *(seen for seen in self._seen if seen[0] >= oldest)}


def _only(name: str, signed: list[Element]) -> Element:
    found = [node for part in signed for node in part.iter() if kind(node) == name]
    if len(found) != 1:
        raise ValueError(f"the signature must cover one {name}, and covers {len(found)}")
    return found[0]
