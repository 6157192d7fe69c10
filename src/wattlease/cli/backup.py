"""`wattlease backup`."""

from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import places
from wattlease.cli.setup import explaining_errors
from wattlease.cli.terminal import plain

if TYPE_CHECKING:
    from wattlease.ledger.records import State
    from wattlease.persistence.backups import Backup

LogOption = Annotated[Path, typer.Option("--state", help="The controller's data folder.")]
DEFAULT_FOLDER = places.STATE / "controller"


def command(
    file: Annotated[Path, typer.Argument(help="The backup to write. It must not exist.")],
    folder: LogOption = DEFAULT_FOLDER,
    log_name: Annotated[
        str, typer.Option("--log", help="Another log in that folder, such as replaced-1.sqlite.")
    ] = "log.sqlite",
) -> None:
    """Copy this controller's log to a file. The controller may be running."""
    from wattlease.persistence import backups

    with explaining_errors():
        backup = backups.take(folder, datetime.now(UTC), log_name)
        contents = describe(backup)
        backups.save(backup, file)
    print(plain(f"Wrote {file}.\n{contents}", keep="\n"))


def ledger_in(backup: "Backup") -> "State":
    from msgspec import ValidationError

    from wattlease.persistence import backups

    try:
        return backups.replay(backup.stored)
    except ValidationError as error:
        raise ValueError(
            f"this is not a site's log, and a fleet has no backups ({error})"
        ) from error


def describe(backup: "Backup") -> str:
    """Enough to tell which of several logs is the newest."""
    from wattlease.persistence import backups

    stored, ledger = backup.stored, ledger_in(backup)
    term, index = stored.position
    open_events = sum(not event.closed for event in ledger.events.values())
    live_jobs = sum(not job.finished for job in ledger.jobs.values())
    lines = [
        f"  cluster       {backup.cluster_id}",
        f"  last entry    term {term}, index {index}",
        f"  format        {backups.format_in(stored)}",
        f"  members       {', '.join(member.name for member in stored.members)}",
        f"  open events   {open_events} of {len(ledger.events)}",
        f"  live jobs     {live_jobs} of {len(ledger.jobs)}",
    ]
    for line in ledger.audit[-1:]:
        lines.append(f"  last request  {line.at:%Y-%m-%d %H:%M:%S %Z} {line.action} {line.subject}")
    return "\n".join(map(plain, lines))
