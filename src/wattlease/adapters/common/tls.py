"""TLS toward the grid, from the files that a table of the site file names."""

import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def naming(key: str, path: Path) -> Iterator[Path]:
    """Turns a failure to use a file into a `ValueError` that names it and its key."""
    try:
        yield path
    except (OSError, ValueError, TypeError) as error:
        raise ValueError(f"{key}: cannot use {path}: {error}") from error


def grid_context(
    table: str,
    folder: Path,
    files: tuple[str, str | None, str | None],
    *,
    server: bool,
) -> ssl.SSLContext:
    """`files` are `ca_file`, `cert_file` and `key_file`. The peer must show a certificate."""
    ca_file, cert_file, key_file = files
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # The authority need not be a root.
    with naming(f"{table}.ca_file", folder / ca_file) as path:
        context.load_verify_locations(path)
    if cert_file and key_file:
        with naming(f"{table}.key_file", folder / key_file) as key:
            key.read_bytes()  # OpenSSL would not say which of the two files it cannot open.
        with naming(f"{table}.cert_file, with its key_file", folder / cert_file) as path:
            context.load_cert_chain(path, key, password="")  # With none, it would ask for one.
    return context
