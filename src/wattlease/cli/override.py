"""`wattlease override`, and the part of it that `wattlease restore` shares."""

import os
from collections.abc import Callable
from contextlib import closing
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import places
from wattlease.cli.backup import DEFAULT_FOLDER, LogOption, describe
from wattlease.cli.setup import SiteOption, explaining_errors, load_site
from wattlease.cli.terminal import Exit, fail, plain

if TYPE_CHECKING:
    from wattlease.persistence.backups import Backup

AcceptOption = Annotated[
    bool, typer.Option("--accept-loss", help="Do it. Without this, only say what may be lost.")
]

KeysOption = Annotated[
    Path | None,
    typer.Option(
        "--keys",
        help="The controller's keys. By default those in /etc/wattlease/nodes that are named as "
        "the --state folder is, or else /etc/wattlease/keys.",
        show_default=False,
    ),
]

_LOSS = """\
{name} would become the only member, with this log:
{contents}
Whatever the cluster committed after that entry is lost, although it was acknowledged:
  - accepted events are no longer kept, and cancelled ones are in force again;
  - so too for reserves and schedules, and a standing limit goes back to the limit that it had then;
  - jobs that were submitted since are gone, unless they run or have a checkpoint;
  - jobs that ended since read as failed, or run again if no store remembers their end;
  - API tokens made since are gone, and no other works until the stores have answered;
  - every enrolment token is revoked.
Running jobs are adopted where they are. No other is started until every server has reported.
The new history has format {format}, and daemons that cannot read it stop.
Every other controller that hears from {name} gives up its own log. Stop them all first."""


def command(
    site_file: SiteOption = places.SITE,
    keys_folder: KeysOption = None,
    folder: LogOption = DEFAULT_FOLDER,
    accept_loss: AcceptOption = False,
) -> None:
    """Make this stopped controller the only member, when a quorum is lost for good."""
    from wattlease.persistence import backups

    source = partial(backups.take, folder)
    start_again(source, "log overridden", site_file, keys_folder, folder, accept_loss)


def start_again(
    source: "Callable[[datetime], Backup]",
    action: str,
    site_file: Path,
    keys_folder: Path | None,
    folder: Path,
    accept_loss: bool,
) -> None:
    from wattlease.model.formats import format_of
    from wattlease.persistence import backups, genesis
    from wattlease.persistence.logdisk import LogDisk
    from wattlease.raft import Member
    from wattlease.security.credentials import TOKENS_FILE
    from wattlease.security.keys import load_node_keys
    from wattlease.security.tokens import Tokens

    site, now = load_site(site_file), datetime.now(UTC)
    with explaining_errors():
        keys_folder = keys_folder or _keys_for(folder)
        keys, backup = load_node_keys(keys_folder, "controller"), source(now)
        addresses = {controller.name: controller.address for controller in site.controllers}
        if keys.name not in addresses:
            fail(f"{site_file} has no controller named {keys.name!r}")
        if backup.cluster_id != keys.cluster_id:
            fail(f"that log is of cluster {backup.cluster_id}, and the keys of {keys.cluster_id}")
        founder, actor = Member(keys.name, addresses[keys.name]), f"an operator on {keys.name}"
        after, filed = backups.history_in(folder), Tokens.load(keys_folder / TOKENS_FILE).hashes
        stored = backups.refound(
            backup, founder, now, action, actor, site.index_of, after, filed=filed
        )
        in_use = format_of(stored.snapshot.data)
        warning = _LOSS.format(name=keys.name, contents=describe(backup), format=in_use)
        print(plain(warning, keep="\n"))
        if not accept_loss:
            fail("nothing was changed: repeat with --accept-loss to go ahead", Exit.REFUSED)
        with closing(LogDisk(folder)) as disk:
            genesis.claim(folder, keys.cluster_id)
            disk.replace(stored)
        _give_to_owner(folder)
    kept = f" The previous log is {disk.set_aside}." if disk.set_aside else ""
    print(plain(f"Done, at term {stored.hard_state.term}.{kept}"))
    print(plain(f"Start {keys.name}. Then start each of the others and `wattlease member add` it."))


def _keys_for(folder: Path) -> Path:
    named = places.KEYS.with_name("nodes") / folder.resolve().name
    return named if named.is_dir() else places.KEYS


def _give_to_owner(folder: Path) -> None:
    """The controller's own user could not open a log that root had written."""
    if os.geteuid() == 0:
        owner = folder.stat()
        for path in folder.iterdir():
            os.chown(path, owner.st_uid, owner.st_gid, follow_symlinks=False)
