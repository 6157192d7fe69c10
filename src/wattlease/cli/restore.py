"""`wattlease restore`."""

from pathlib import Path
from typing import Annotated

import typer

from wattlease.cli import places
from wattlease.cli.backup import DEFAULT_FOLDER, LogOption
from wattlease.cli.override import AcceptOption, KeysOption, start_again
from wattlease.cli.setup import SiteOption


def command(
    file: Annotated[Path, typer.Argument(help="A file from `wattlease backup`.")],
    site_file: SiteOption = places.SITE,
    keys_folder: KeysOption = None,
    folder: LogOption = DEFAULT_FOLDER,
    accept_loss: AcceptOption = False,
) -> None:
    """Start the cluster again from a backup, with this stopped controller as its only member."""
    from wattlease.persistence import backups

    start_again(
        lambda _: backups.load(file), "log restored", site_file, keys_folder, folder, accept_loss
    )
