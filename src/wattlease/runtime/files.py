"""Files that hold secrets."""

import os
import stat
from pathlib import Path


class CredentialError(ValueError):
    """A key, token or certificate file cannot be used."""


def write_private(path: Path, content: bytes, *, sync: bool = True) -> None:
    """Replace a file in one step, with no moment at which others can read it."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    draft = path.with_name(f".{path.name}.new")
    draft.unlink(missing_ok=True)
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
        if sync:
            file.flush()
            os.fsync(file.fileno())
    draft.replace(path)


def read_private(path: Path) -> bytes:
    """Read a secret. Refuse one that jobs or other users of the machine could read too."""
    try:
        if path.stat().st_mode & stat.S_IRWXO:
            raise CredentialError(f"{path} is open to every user: run `chmod 600` on it")
        return path.read_bytes()
    except OSError as error:
        raise CredentialError(f"cannot read {path}: {error.strerror}") from error
