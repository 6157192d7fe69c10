"""`wattlease override`, and the part of it that `wattlease restore` shares."""

from collections.abc import Callable
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import places
from wattlease.cli.backup import DEFAULT_FOLDER, LogOption, describe
from wattlease.cli.run import KeysOption
from wattlease.cli.setup import SiteOption, explaining_errors, load_site
from wattlease.cli.terminal import Exit, fail, plain

if TYPE_CHECKING:
    from wattlease.persistence.backups import Backup

AcceptOption = Annotated[
    bool, typer.Option("--accept-loss", help="Do it. Without this, only say what may be lost.")
]

_LOSS = """\
{name} would become the only member, with this log:
{contents}
Whatever the cluster committed after that entry is lost, although it was acknowledged:
  - accepted events are no longer kept, and cancelled ones are in force again;
  - jobs submitted or moved since are not where the log says, and newer checkpoints are unknown;
  - the checkpoints that this log names may have been deleted;
  - API tokens revoked since work again, and so do enrolment tokens used since.
Every other controller that hears from {name} gives up its own log. Stop them all first."""


def command(
    site_file: SiteOption = places.SITE,
    keys_folder: KeysOption = places.KEYS,
    folder: LogOption = DEFAULT_FOLDER,
    accept_loss: AcceptOption = False,
) -> None:
    """Make this stopped controller the only member, when a quorum is lost for good."""
    from wattlease.persistence import backups

    start_again(lambda now: backups.take(folder, now), site_file, keys_folder, folder, accept_loss)


def start_again(
    source: "Callable[[datetime], Backup]",
    site_file: Path,
    keys_folder: Path,
    folder: Path,
    accept_loss: bool,
) -> None:
    from wattlease.persistence import backups, genesis
    from wattlease.persistence.logdisk import LogDisk
    from wattlease.raft import Member
    from wattlease.security.keys import load_node_keys

    site, now = load_site(site_file), datetime.now(UTC)
    with explaining_errors():
        keys, backup = load_node_keys(keys_folder, "controller"), source(now)
        addresses = {controller.name: controller.address for controller in site.controllers}
        if keys.name not in addresses:
            fail(f"{site_file} has no controller named {keys.name!r}")
        if backup.cluster_id != keys.cluster_id:
            fail(f"that log is of cluster {backup.cluster_id}, and the keys of {keys.cluster_id}")
        stored = backups.refound(backup, Member(keys.name, addresses[keys.name]), now)
        print(plain(_LOSS.format(name=keys.name, contents=describe(backup)), keep="\n"))
        if not accept_loss:
            fail("nothing was changed: repeat with --accept-loss to go ahead", Exit.REFUSED)
        with closing(LogDisk(folder)) as disk:
            genesis.claim(folder, keys.cluster_id)
            disk.replace(stored)
    kept = f" The previous log is {disk.set_aside}." if disk.set_aside else ""
    print(plain(f"Done, at term {stored.hard_state.term}.{kept}"))
    print(plain(f"Start {keys.name}. Then start each of the others and `wattlease member add` it."))
