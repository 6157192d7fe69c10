"""Files that hold secrets, or must outlast a power loss."""

import errno
import os
import stat
from pathlib import Path


class CredentialError(ValueError):
    """A key, token or certificate file cannot be used."""


def sync_folder(path: Path) -> None:
    """Make a folder's names durable. Some cannot be synced: a drop box, or a network share."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise


def make_private_folder(path: Path, *, sync: bool = True) -> None:
    missing = [folder for folder in (path, *path.parents) if not folder.exists()] if sync else []
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    for folder in missing:
        sync_folder(folder.parent)


def write_private(path: Path, content: bytes, *, sync: bool = True) -> None:
    """Replace a file in one step, with no moment at which others can read it."""
    make_private_folder(path.parent, sync=sync)
    draft = path.with_name(f".{path.name}.new")
    draft.unlink(missing_ok=True)
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
        if sync:
            file.flush()
            os.fsync(file.fileno())
    draft.replace(path)
    if sync:
        sync_folder(path.parent)


def read_private(path: Path) -> bytes:
    """Read a secret. Refuse one that jobs or other users of the machine could read too."""
    try:
        if path.stat().st_mode & stat.S_IRWXO:
            raise CredentialError(f"{path} is open to every user: run `chmod 600` on it")
        return path.read_bytes()
    except OSError as error:
        raise CredentialError(f"cannot read {path}: {error.strerror}") from error
