"""`wattlease maintenance`."""

from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.options import positive
from wattlease.cli.switching_text import maintenance_line
from wattlease.cli.waiting import AGAIN, CHANGE_S, await_status
from wattlease.config import quantities

if TYPE_CHECKING:
    pass

app = typer.Typer(help="Stop the controllers without capping the site.", no_args_is_help=True)


@app.command()
def start(
    length: Annotated[str, typer.Option("--for", help="Such as 45m; 12h at most.")],
    config: ConfigOption = None,
) -> None:
    """From now, servers keep their caps with no leader, and nothing is offered."""
    seconds = min(
        positive(quantities.seconds, "--for", length), timedelta(days=366).total_seconds()
    )
    with connect(config, undecided=AGAIN, timeout_s=CHANGE_S) as client:
        client.start_maintenance(datetime.now(UTC) + timedelta(seconds=seconds))
        await_status(
            client,
            lambda x: not (x.maintenance and (x.maintenance.untold or x.maintenance.ramping)),
            maintenance_line,
        )


@app.command()
def end(config: ConfigOption = None) -> None:
    """End it early, and wait until offers resume."""
    with connect(config, undecided=AGAIN, timeout_s=CHANGE_S) as client:
        client.end_maintenance()
        await_status(client, lambda status: status.maintenance is None, maintenance_line)
