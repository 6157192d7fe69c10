"""`wattlease dsx`."""

from pathlib import Path
from typing import Annotated

import typer

from wattlease.cli.adapters import require_extra, run_until_stopped
from wattlease.cli.connection import ConfigOption, read_profile
from wattlease.cli.terminal import fail


def command(
    site_file: Annotated[Path, typer.Argument(help="The site file, with a dsx table.")],
    state: Annotated[
        Path, typer.Option(metavar="FOLDER", help="Where targets are kept through a restart.")
    ] = Path("/var/lib/wattlease-dsx"),
    config: ConfigOption = None,
) -> None:
    """Take limits from NVIDIA DSX Flex over MQTT, until stopped. Needs a grid token."""
    require_extra("dsx", "paho", "jwt")

    from wattlease.adapters.common.limit_link import CALL_S, LimitLink
    from wattlease.adapters.common.tls import naming
    from wattlease.adapters.dsx import settings
    from wattlease.adapters.dsx.adapter import DsxAdapter
    from wattlease.adapters.dsx.broker import BrokerSession
    from wattlease.adapters.dsx.signing import FlexKeys
    from wattlease.client.asynchronous import AsyncClient
    from wattlease.config import sitefile
    from wattlease.system.logs import Log

    log = Log("dsx")
    try:
        site = sitefile.load(site_file, {"dsx": settings.read})
        table = settings.read(site)
        keys = FlexKeys(table, site_file.parent)
        broker = BrokerSession(table, site_file.parent, log)
        client = AsyncClient(read_profile(config), timeout_s=CALL_S)
        link = LimitLink(site, table.feeds.values(), client, log)
        with naming("--state", state):
            adapter = DsxAdapter(table, keys, state, broker, link, log)
    except (OSError, ValueError) as error:
        fail(str(error))
    run_until_stopped(adapter.run, client, log)
