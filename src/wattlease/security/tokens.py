"""API tokens. Controllers hold only their hashes."""

import secrets
from hashlib import sha256
from pathlib import Path
from typing import Literal, Self

import msgspec
from msgspec import Struct

from wattlease.model.api import Role
from wattlease.system.files import CredentialError, read_private, write_private

TokenRole = Role


class Identity(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    role: TokenRole


class _File(Struct, forbid_unknown_fields=True):
    format: Literal[1]
    by_hash: dict[str, Identity]


def _hash(secret: str) -> str:
    # A token is 256 random bits, so a slow hash would add nothing, and neither would a
    # constant-time look-up: timing can give away only a part of a hash.
    return sha256(secret.encode(errors="replace")).hexdigest()


class Tokens:
    def __init__(self) -> None:
        self._by_hash: dict[str, Identity] = {}

    @classmethod
    def load(cls, path: Path) -> Self:
        tokens = cls()
        tokens.reload(path)
        return tokens

    @property
    def identities(self) -> list[Identity]:
        return list(self._by_hash.values())

    def reload(self, path: Path) -> None:
        try:
            self._by_hash = msgspec.json.decode(read_private(path), type=_File).by_hash
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CredentialError(f"{path} is not a list of tokens: {error}") from error

    def save(self, path: Path) -> None:
        write_private(path, msgspec.json.encode(_File(1, self._by_hash)))

    def identify(self, secret: str) -> Identity | None:
        return self._by_hash.get(_hash(secret))

    def add(self, name: str, role: TokenRole) -> str:
        """Make a token and return its secret, which is kept nowhere here."""
        if any(identity.name == name for identity in self.identities):
            raise CredentialError(f"there is already a token named {name!r}: revoke it first")
        secret = f"wl_{secrets.token_urlsafe(32)}"
        self._by_hash[_hash(secret)] = Identity(name, role)
        return secret

    def revoke(self, name: str) -> None:
        kept = {hashed: who for hashed, who in self._by_hash.items() if who.name != name}
        if len(kept) == len(self._by_hash):
            raise CredentialError(f"there is no token named {name!r}")
        self._by_hash = kept
