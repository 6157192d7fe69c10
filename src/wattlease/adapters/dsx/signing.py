"""The data of every message is a JSON Web Signature (RFC 7515), by ES256 or RS256."""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.serialization import load_pem_private_key, load_pem_public_key
from jwt import PyJWK, PyJWS, PyJWTError, get_algorithm_by_name

from wattlease.adapters.common.tls import naming
from wattlease.adapters.dsx.settings import DsxSettings
from wattlease.system.files import read_private

LEAST_RSA_BITS = 2048
"""RFC 7518 requires it."""


class SignedData(NamedTuple):
    data: bytes
    fingerprint: bytes
    """The start of its signature. Anyone can change the second half of an ES256 one."""


class FlexKeys:
    def __init__(self, settings: DsxSettings, folder: Path) -> None:
        """Raises `ValueError` if a file cannot be used."""
        self._jws = PyJWS()
        self._header = {"kid": settings.key_id or settings.agent, "typ": None}
        self._own = _private_key(folder / settings.signing_key_file)
        self._senders = {
            sender: [_public_key(folder / x) for x in ([own] if isinstance(own, str) else own)]
            for sender, own in settings.senders.items()
        }

    def sign(self, data: bytes) -> str:
        return self._jws.encode(data, self._own, self._own.algorithm_name, self._header)

    def verify(self, sender: str, signed: str) -> SignedData:
        """The key decides the algorithm, whatever the signature's header claims."""
        for key in self._senders.get(sender, ()):
            with suppress(PyJWTError):
                parts = self._jws.decode_complete(signed, key, [key.algorithm_name])
                return SignedData(parts["payload"], parts["signature"][:16])
        raise ValueError(f"its data is not signed by a key that dsx.senders gives for {sender!r}")


def _private_key(path: Path) -> PyJWK:
    with naming("dsx.signing_key_file", path):
        key = load_pem_private_key(read_private(path), None)
        return _web_key(key, _algorithm(key.public_key()))


def _public_key(path: Path) -> PyJWK:
    with naming("dsx.senders", path):
        pem = path.read_bytes()
        if b"BEGIN CERTIFICATE" in pem:
            key: object = x509.load_pem_x509_certificate(pem).public_key()
        else:
            key = load_pem_public_key(pem)
        return _web_key(key, _algorithm(key))


def _web_key(key: object, algorithm: str) -> PyJWK:
    return PyJWK(get_algorithm_by_name(algorithm).to_jwk(key, as_dict=True), algorithm)


def _algorithm(key: object) -> str:
    if isinstance(key, rsa.RSAPublicKey) and key.key_size >= LEAST_RSA_BITS:
        return "RS256"
    if isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1):
        return "ES256"
    raise ValueError(f"the key must be P-256, or RSA of {LEAST_RSA_BITS} bits or more")
