"""The cluster's certificate authority, which vouches for the controllers' HTTPS."""

import ipaddress
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from wattlease.system.files import CredentialError

AUTHORITY_LIFE = timedelta(days=3650)
CONTROLLER_LIFE = timedelta(days=825)
"""The longest that Apple's clients accept."""
STAGGER = 0.02
"""Each controller's certificate lasts this share less than the one before, which is 16 days."""
CLOCK_SLACK = timedelta(days=1)

_SIGNS_CERTIFICATES = x509.KeyUsage(
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=True,
    encipher_only=False,
    decipher_only=False,
)


def new_authority(cluster_name: str) -> tuple[bytes, bytes]:
    """A private key and its self-signed certificate, both as PEM."""
    key = ec.generate_private_key(ec.SECP256R1())
    subject = _subject(f"wattlease {cluster_name}")
    certificate = (
        _draft(subject, subject, key, AUTHORITY_LIFE)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_SIGNS_CERTIFICATES, critical=True)
        .sign(key, hashes.SHA256())
    )
    return _key_pem(key), certificate.public_bytes(serialization.Encoding.PEM)


def new_certificate(
    authority_key: bytes, authority: bytes, hosts: list[str], place: int = 0
) -> bytes:
    """A server's private key and its certificate for `hosts`, in one PEM text.

    Those of different places end on different days, so that one oversight stops one controller.
    """
    life = CONTROLLER_LIFE - (CONTROLLER_LIFE - CLOCK_SLACK) * STAGGER * place
    signer = serialization.load_pem_private_key(authority_key, password=None)
    if not isinstance(signer, ec.EllipticCurvePrivateKey):
        raise CredentialError("the authority's key is not one that `wattlease init` made")
    issuer = x509.load_pem_x509_certificate(authority).subject
    key = ec.generate_private_key(ec.SECP256R1())
    signer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key())
    certificate = (
        _draft(_subject(hosts[0]), issuer, key, life)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        .add_extension(_alternative_names(hosts), critical=False)
        .add_extension(signer_id, critical=False)
        .sign(signer, hashes.SHA256())
    )
    return _key_pem(key) + certificate.public_bytes(serialization.Encoding.PEM)


def signer_among(authorities: bytes, authority_key: bytes) -> bytes:
    """Of several certificates in one PEM text, the one that this key belongs to."""
    public = serialization.load_pem_private_key(authority_key, password=None).public_key()
    for each in x509.load_pem_x509_certificates(authorities):
        if each.public_key() == public:
            return each.public_bytes(serialization.Encoding.PEM)
    raise CredentialError("the authority's key belongs to no certificate in ca.pem")


def expiry(pem: bytes) -> datetime:
    """When the first certificate in a PEM text ends."""
    return x509.load_pem_x509_certificate(pem).not_valid_after_utc


def _subject(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name[:64])])


def _draft(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, life: timedelta
) -> x509.CertificateBuilder:
    start = datetime.now(UTC) - CLOCK_SLACK
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=start,
        not_valid_after=start + life,
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _alternative_names(hosts: Iterable[str]) -> x509.SubjectAlternativeName:
    names: list[x509.GeneralName] = []
    for host in dict.fromkeys(hosts):
        try:
            names.append(x509.IPAddress(ipaddress.ip_address(host)))
        except ValueError:
            names.append(x509.DNSName(host))
    return x509.SubjectAlternativeName(names)


def _key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM,
        serialization.PrivateFormat.PKCS8,
        serialization.NoEncryption(),
    )
