"""`wattlease enrol`: a node fetches its own keys and site file."""

import os
import socket
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import places
from wattlease.cli.connection import explaining_answers
from wattlease.cli.setup import explaining_errors
from wattlease.cli.terminal import Exit, fail, plain

if TYPE_CHECKING:
    from wattlease.security.enrolment import Welcome

TIMEOUT_S = 30.0
CLAIM_FILE = "claim"
FIRST_LINE = "# Written by `wattlease enrol`, which replaces it.\n"


def command(
    controllers: Annotated[list[str], typer.Argument(help="HOST:PORT of controllers' APIs.")],
    token: Annotated[
        str, typer.Option(envvar="WATTLEASE_ENROLMENT_TOKEN", help="From `enrolment create`.")
    ],
    name: Annotated[
        str | None, typer.Option(help="In the inventory.", show_default="the short host name")
    ] = None,
    site_file: Annotated[
        Path | None,
        typer.Option(
            "--site",
            help="Where to write it.",
            show_default=f"{places.SITE} for a server, or else in the key folder",
        ),
    ] = None,
    keys_folder: Annotated[Path, typer.Option("--keys", help="Where to write them.")] = places.KEYS,
) -> None:
    """Fetch this server's, relay's or store's key folder and site file, with a one-time token."""
    import asyncio

    from wattlease.client.enrolment import enrol
    from wattlease.model.names import check_name
    from wattlease.security.enrolment import Application, pin_of
    from wattlease.system import addresses

    name, token = name or socket.gethostname().partition(".")[0], token.strip()
    with explaining_errors():
        pin_of(token)
        check_name(name)
        for address in controllers:
            addresses.split(address)
        _check_places(name, site_file, keys_folder)
        application = Application(name, _claim(keys_folder / CLAIM_FILE))
        with explaining_answers("Run this command again: the token is not lost."):
            welcome = asyncio.run(enrol(controllers, token, application, TIMEOUT_S))
        if site_file is None:
            on_server = welcome.keys.role == "agent"
            site_file = places.SITE if on_server else keys_folder / places.OWN_SITE
        kept = _install(welcome, site_file, keys_folder)
    keys = welcome.keys
    wrote = (
        f"{keys_folder}, and kept your own {site_file}" if kept else f"{keys_folder}, {site_file}"
    )
    print(plain(f"Enrolled the {keys.role} {name} in {keys.cluster_id}. Wrote {wrote}."))


def _check_places(name: str, site_file: Path | None, keys_folder: Path) -> None:
    """Before the token is spent."""
    from wattlease.security.keys import NODE_KEY_FILE, Keyring

    key_file = keys_folder / NODE_KEY_FILE
    if key_file.exists() and (owner := Keyring.load(key_file).name) != name:
        fail(f"{keys_folder} has the keys of {owner}: move them away first", Exit.CONFLICT)
    if (
        site_file is None
    ):  # Its role is not known yet. The claim shows that the key folder takes it.
        return
    site_file.parent.mkdir(parents=True, exist_ok=True)
    if not site_file.exists() and not os.access(site_file.parent, os.W_OK):
        fail(f"cannot write in {site_file.parent}", Exit.FAILED)


def _claim(path: Path) -> str:
    """Durable before it is sent, so that after a crash this node can still prove that it asked."""
    import secrets

    from wattlease.security.tokens import SECRET_BYTES
    from wattlease.system.files import read_private, write_private

    if not path.exists():
        write_private(path, secrets.token_urlsafe(SECRET_BYTES).encode())
    return read_private(path).decode()


def _install(welcome: "Welcome", site_file: Path, keys_folder: Path) -> bool:
    """True if a site file that someone else put there was kept."""

    from wattlease.config import sitefile
    from wattlease.security.keys import NODE_KEY_FILE, Keyring
    from wattlease.system.files import write_private

    kept = site_file.exists() and not site_file.read_bytes().startswith(FIRST_LINE.encode())
    if not kept:
        write_private(site_file, (FIRST_LINE + sitefile.dumps(welcome.site)).encode())
    Keyring(welcome.keys).save(key_file := keys_folder / NODE_KEY_FILE)
    (keys_folder / CLAIM_FILE).unlink(missing_ok=True)
    if os.geteuid() == 0:  # They are for the daemon's user, whose folder this is.
        owner = keys_folder.stat()
        for path in (key_file,) if kept else (key_file, site_file):
            os.chown(path, owner.st_uid, owner.st_gid, follow_symlinks=False)
    return kept
