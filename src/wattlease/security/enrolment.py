"""Enrolment tokens, and what a node and a controller say to each other with one."""

import re
import secrets
import ssl
from hashlib import sha256
from typing import Annotated

from msgspec import Meta, Struct

from wattlease.model.jobs import Name
from wattlease.model.site import Site
from wattlease.security.keys import NodeKey
from wattlease.security.tokens import SECRET_BYTES
from wattlease.system.files import CredentialError

MOST_AUTHORITIES = 2
"""During a rotation: the old one and the new."""
_TOKEN = re.compile(r"wle_(?P<pin>[0-9a-f]{64})_[A-Za-z0-9_-]{43}")
_CERTIFICATE = re.compile(f"{ssl.PEM_HEADER}[^-]+{ssl.PEM_FOOTER}")


class Application(Struct, frozen=True, forbid_unknown_fields=True):
    name: Name
    claim: Annotated[str, Meta(min_length=SECRET_BYTES, max_length=200)]
    """A secret that the node has made and kept, so that it alone can ask a second time."""


class Welcome(Struct, frozen=True):
    keys: NodeKey
    site: Site


def new_enrolment_token(authority: bytes) -> str:
    """It holds the hash of the authorities' certificates, by which a node knows the cluster."""
    certificates = _certificates(authority)
    if not 1 <= len(certificates) <= MOST_AUTHORITIES:
        raise CredentialError("the profile's ca_file must be the cluster's ca.pem, with no more")
    return f"wle_{sha256(b''.join(certificates)).hexdigest()}_{secrets.token_urlsafe(SECRET_BYTES)}"


def pin_of(token: str) -> str:
    if (match := _TOKEN.fullmatch(token)) is None:
        raise CredentialError("that is not a whole token from `wattlease enrolment create`")
    return match["pin"]


def pinned(token: str, offered: bytes) -> bytes | None:
    """The certificates that the token names, as DER. Whatever came with them is not trusted."""
    pin, certificates = pin_of(token), _certificates(offered)
    choices = (*certificates, b"".join(certificates))
    return next((it for it in choices if sha256(it).hexdigest() == pin), None)


def is_outdated(token: str, authorities: bytes) -> bool:
    """Whether it does not name the newest of these, which a rotation puts last."""
    if not _TOKEN.fullmatch(token):
        return True
    named = pinned(token, authorities)
    return named is None or not named.endswith(_certificates(authorities)[-1])


def _certificates(pem: bytes) -> list[bytes]:
    try:
        return [ssl.PEM_cert_to_DER_cert(it) for it in _CERTIFICATE.findall(pem.decode("ascii"))]
    except ValueError:
        return []
