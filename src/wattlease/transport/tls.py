"""TLS 1.3 between two nodes that share a pair key, with no I/O.

Neither `ssl` before Python 3.13 nor pyOpenSSL takes a pre-shared key. So each end derives two
Ed25519 keys from the pair key: it signs the handshake with one, and requires the other of its peer.
"""

from contextlib import suppress
from datetime import UTC, datetime
from functools import cache, partial
from typing import Any

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from OpenSSL import SSL, crypto

from wattlease.security.keys import derive

RECORD_BYTES = 1 << 14

_MODE_ENABLE_PARTIAL_WRITE = 1
_SUBJECT = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "wattlease")])
_ANY_DATE = datetime(2000, 1, 1, tzinfo=UTC)

TlsError = SSL.Error


class Tunnel:
    """Every method may raise `TlsError`. One thread at a time may call them.

    The ends agree on the first of the listener's `protocols` that the dialler has too.
    """

    def __init__(self, pair: bytes, listening: bool, protocols: tuple[bytes, ...]) -> None:
        own, peers = _signing_key(pair, listening), _signing_key(pair, not listening)
        self._tls = SSL.Connection(_context(protocols))
        self._tls.use_certificate(_certificate(own))
        self._tls.use_privatekey(own)
        required = SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT
        self._tls.set_verify(required, partial(_is_pinned, peers.public_key()))
        if listening:
            self._tls.set_accept_state()
        else:
            self._tls.set_connect_state()

    @property
    def protocol(self) -> bytes:
        """Empty if the ends have none in common."""
        return self._tls.get_alpn_proto_negotiated()

    def feed(self, ciphertext: bytes) -> None:
        if ciphertext:
            self._tls.bio_write(ciphertext)

    def shake_hands(self) -> bool:
        """Go as far as the bytes fed allow, and say whether the peer has proved itself."""
        try:
            self._tls.do_handshake()
        except SSL.WantReadError:
            return False
        return True

    def read(self, most: int) -> bytes:
        """Plaintext, or nothing if more must be fed."""
        try:
            return self._tls.recv(min(most, RECORD_BYTES))
        except SSL.WantReadError:
            return b""

    def write(self, plaintext: bytes) -> None:
        self._tls.sendall(plaintext)

    def take_outgoing(self, plaintext_bytes: int = 0) -> bytes:
        """Told how much was written, it takes all in one piece and saves a copy."""
        size, parts = 2 * plaintext_bytes + RECORD_BYTES, []
        with suppress(SSL.WantReadError):
            parts.append(self._tls.bio_read(size))
            while len(parts[-1]) == size:
                parts.append(self._tls.bio_read(size))
        return b"".join(parts)


@cache
def _context(protocols: tuple[bytes, ...]) -> SSL.Context:
    """It holds no keys and trusts no authority."""

    def choose(_: SSL.Connection, offered: list[bytes]) -> Any:
        return next((each for each in protocols if each in offered), SSL.NO_OVERLAPPING_PROTOCOLS)

    context = SSL.Context(SSL.TLS_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    # A resumed session would skip the check of the peer's key.
    context.set_options(SSL.OP_NO_TICKET)
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    # One call for each record would make the threads of an upload queue for the interpreter.
    context.clear_mode(_MODE_ENABLE_PARTIAL_WRITE)
    context.set_alpn_protos(list(protocols))
    context.set_alpn_select_callback(choose)
    return context


def _signing_key(pair: bytes, listening: bool) -> Ed25519PrivateKey:
    """One for each end, so that a node cannot be shown its own handshake."""
    return Ed25519PrivateKey.from_private_bytes(
        derive(pair, "tls", "listener" if listening else "dialler")
    )


def _certificate(key: Ed25519PrivateKey) -> x509.Certificate:
    """Only the envelope in which TLS carries a public key. Nothing else in it is read."""
    draft = x509.CertificateBuilder(
        issuer_name=_SUBJECT,
        subject_name=_SUBJECT,
        public_key=key.public_key(),
        serial_number=1,
        not_valid_before=_ANY_DATE,
        not_valid_after=_ANY_DATE,
    )
    return draft.sign(key, None)


def _is_pinned(
    pinned: Ed25519PublicKey,
    _connection: SSL.Connection,
    shown: crypto.X509,
    _error: int,
    depth: int,
    _trusted: int,
) -> bool:
    """Stands in for OpenSSL's verdict on each certificate that the peer shows."""
    try:
        return depth == 0 and shown.to_cryptography().public_key() == pinned
    except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
        return False
