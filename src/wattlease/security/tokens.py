"""API tokens' secrets, and the file of hashes from which controllers adopt tokens into the log."""

import secrets
from collections.abc import Mapping
from datetime import UTC, datetime
from hashlib import sha256
from pathlib import Path
from typing import Literal, Self

import msgspec
from msgspec import Struct

from wattlease.model.access import Identity, TokenChanges
from wattlease.replication.access import TokenRecord
from wattlease.system.files import CredentialError, read_private, write_private

API_PREFIX = "wl_"
SECRET_BYTES = 32
_BEFORE = " before "


class _File(Struct, forbid_unknown_fields=True, omit_defaults=True):
    format: Literal[1, 2]
    by_hash: dict[str, Identity]
    """Those that the cluster began with. Format 1 has nothing else."""
    added: dict[str, Identity] = {}
    revoked: list[str] = []
    """Hashes, and for each revocation `NAME before TIME`, which 0.3.0 takes for an unknown hash."""

    def __post_init__(self) -> None:
        self.revoked_names()

    def revoked_names(self) -> dict[str, datetime]:
        lines = (line.partition(_BEFORE) for line in self.revoked)
        return {name: datetime.fromisoformat(at).astimezone(UTC) for name, _, at in lines if at}


def new_token() -> str:
    return API_PREFIX + secrets.token_urlsafe(SECRET_BYTES)


def hashed(secret: str) -> str:
    # A token is 256 random bits, so a slow hash would add nothing, and neither would a
    # constant-time look-up: timing can give away only a part of a hash.
    return sha256(secret.encode(errors="replace")).hexdigest()


class Tokens:
    def __init__(self, first: dict[str, Identity] | None = None) -> None:
        self._file = _File(1, first or {})

    @classmethod
    def load(cls, path: Path) -> Self:
        tokens = cls()
        tokens.reload(path)
        return tokens

    @property
    def identities(self) -> list[Identity]:
        return list(self._listed().values())

    @property
    def hashes(self) -> list[str]:
        return list(self._listed())

    def changes(self, controller: str, live: Mapping[str, TokenRecord] = {}) -> TokenChanges:
        """`live` are the cluster's tokens: a name may have had a new one since this file's."""
        file, listed, before = self._file, self._listed(), self._file.revoked_names()
        renewed = (
            key
            for key, token in live.items()
            if token.name in before and token.created_at < before[token.name] and key not in listed
        )
        hashes = (key for key in file.revoked if _BEFORE not in key)
        return TokenChanges(controller, file.by_hash, file.added, (*hashes, *renewed))

    def reload(self, path: Path) -> None:
        try:
            self._file = msgspec.json.decode(read_private(path), type=_File)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CredentialError(f"{path} is not a list of tokens: {error}") from error

    def save(self, path: Path) -> None:
        write_private(path, msgspec.json.encode(self._file))

    def add(self, identity: Identity) -> str:
        """Make a token and return its secret, which is kept nowhere here."""
        if any(listed.name == identity.name for listed in self.identities):
            raise CredentialError(
                f"there is already a token named {identity.name!r}: revoke it first"
            )
        secret = new_token()
        self._file.format, self._file.added[hashed(secret)] = 2, identity
        return secret

    def revoke(self, name: str) -> None:
        hashes = [key for key, identity in self._listed().items() if identity.name == name]
        if not hashes:
            raise CredentialError(
                f"this folder has no token named {name!r}: try `wattlease token revoke`"
            )
        self._file.format = 2
        self._file.revoked += [*hashes, f"{name}{_BEFORE}{datetime.now(UTC).isoformat()}"]

    def _listed(self) -> dict[str, Identity]:
        file = self._file
        return {k: who for k, who in (file.by_hash | file.added).items() if k not in file.revoked}
