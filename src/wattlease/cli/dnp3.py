"""`wattlease dnp3`."""

from pathlib import Path
from typing import Annotated

import typer

from wattlease.cli.adapters import require_extra, run_until_stopped
from wattlease.cli.connection import ConfigOption, read_profile
from wattlease.cli.terminal import fail


def command(
    site_file: Annotated[Path, typer.Argument(help="The site file, with a dnp3 table.")],
    config: ConfigOption = None,
) -> None:
    """Be a DNP3 outstation for setpoints and telemetry, until stopped. Needs a grid token."""
    require_extra("dnp3", "py1815")

    from wattlease.adapters.common.limit_link import CALL_S, LimitLink
    from wattlease.adapters.dnp3 import settings
    from wattlease.adapters.dnp3.listener import MasterListener
    from wattlease.client.asynchronous import AsyncClient
    from wattlease.config import sitefile
    from wattlease.system.logs import Log

    log = Log("dnp3")
    try:
        site = sitefile.load(site_file, {"dnp3": settings.read})
        table = settings.read(site)
        client = AsyncClient(read_profile(config), timeout_s=CALL_S)
        link = LimitLink(site, table.standing_limits, client, log)
        listener = MasterListener(table, site_file.parent, link, log)
    except (OSError, ValueError) as error:
        fail(str(error))
    run_until_stopped(listener.run, client, log)
