"""TLS settings that let two nodes prove to each other that they hold their pair key.

Python's `ssl` takes a pre-shared key only from 3.13 on. So both nodes work out the same two Ed25519
certificates from the pair key, one for each end, and each end trusts the other's and nothing else.
"""

import os
import ssl
from datetime import UTC, datetime
from functools import lru_cache

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from wattlease.security.keys import derive

CACHED_CONTEXTS = 256
"""Enough for a controller's links at the largest site."""

# Rotation ends a key's life, and a wrong clock must not cut a node off. RFC 5280 gives the end.
_VALID_FROM = datetime(1950, 1, 1, tzinfo=UTC)
_VALID_UNTIL = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)


@lru_cache(CACHED_CONTEXTS)
def pair_context(pair: bytes, listening: bool, protocols: tuple[str, ...]) -> ssl.SSLContext:
    """The listener picks the first of its `protocols` that the dialler has too."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if listening else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.set_alpn_protocols(protocols)
    if listening:
        context.num_tickets = 0
    _, theirs = _identity(pair, not listening)
    context.load_verify_locations(cadata=theirs.public_bytes(Encoding.DER))
    _load_identity(context, *_identity(pair, listening))
    return context


def _identity(pair: bytes, listening: bool) -> tuple[Ed25519PrivateKey, x509.Certificate]:
    """Ed25519 signs without randomness, so both ends get the same bytes."""
    end = "listener" if listening else "dialler"
    key = Ed25519PrivateKey.from_private_bytes(derive(pair, "tls", end))
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, end)])
    draft = x509.CertificateBuilder(
        issuer_name=name,
        subject_name=name,
        public_key=key.public_key(),
        serial_number=1,
        not_valid_before=_VALID_FROM,
        not_valid_after=_VALID_UNTIL,
    )
    return key, draft.sign(key, None)


def _load_identity(
    context: ssl.SSLContext, key: Ed25519PrivateKey, certificate: x509.Certificate
) -> None:
    """`ssl` reads a key only from a path, and this one leads to memory and not to a disk."""
    with open(os.memfd_create("identity"), "wb", buffering=0) as file:
        private = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        file.write(private + certificate.public_bytes(Encoding.PEM))
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
