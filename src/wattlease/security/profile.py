"""A client's profile: where the controllers are, whom to trust, and which token to show."""

import json
import re
import ssl
import tomllib
from pathlib import Path
from typing import Annotated, Self

import msgspec
from msgspec import Meta, Struct, structs

from wattlease.system import addresses
from wattlease.system.files import write_private

CURVE = "prime256v1"
"""That of the certificates. OpenSSL's own choice can cost the controller five times as much."""


class Profile(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    controllers: Annotated[tuple[str, ...], Meta(min_length=1)]
    """HOST:PORT of each controller's API."""
    ca_file: str
    token: str | None = None
    token_file: str | None = None
    server_name: str | None = None
    """The name to expect in the controllers' certificates, if it is not their host's."""

    def __post_init__(self) -> None:
        if (self.token is None) == (self.token_file is None):
            raise ValueError("give exactly one of token and token_file")
        for address in self.controllers:
            addresses.split(address)

    def __repr__(self) -> str:
        return f"Profile(controllers={self.controllers!r}, ...)"

    @classmethod
    def read(cls, path: str | Path) -> Self:
        """Raises `OSError` or `ValueError`. The paths in a file are relative to it."""
        path = Path(path)
        try:
            profile = msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), cls)
        except ValueError as error:
            raise ValueError(f"{path}: {error}") from error
        return structs.replace(
            profile,
            ca_file=str(path.parent / profile.ca_file),
            token_file=profile.token_file and str(path.parent / profile.token_file),
        )

    def write(self, path: Path) -> None:
        # JSON's strings and arrays are also TOML's.
        lines = [
            f"{key} = {json.dumps(value, ensure_ascii=False)}\n"
            for key, value in msgspec.to_builtins(self).items()
        ]
        write_private(path, "".join(lines).encode())

    def secret(self) -> str:
        text = self.token if self.token_file is None else Path(self.token_file).read_text("utf-8")
        if not text or not re.fullmatch(r"\s*[!-~]+\s*", text):
            raise ValueError("a token is one word of printable ASCII")
        return text.strip()

    def tls(self) -> ssl.SSLContext:
        try:
            context = ssl.create_default_context(cafile=self.ca_file)
        except OSError as error:
            raise ValueError(f"cannot read a certificate from {self.ca_file}: {error}") from error
        context.set_ecdh_curve(CURVE)
        return context
