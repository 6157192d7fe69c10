"""`wattlease openadr`."""

from pathlib import Path
from typing import Annotated

import typer

from wattlease.cli.adapters import require_extra, run_until_stopped
from wattlease.cli.connection import ConfigOption, read_profile
from wattlease.cli.terminal import fail


def command(
    site_file: Annotated[Path, typer.Argument(help="The site file, with an openadr table.")],
    config: ConfigOption = None,
) -> None:
    """Take events from an OpenADR 2.0b server, until stopped. Needs a grid token."""
    require_extra("openadr", "openleadr")

    import logging
    import warnings

    # These come from openleadr's dependencies, and would break up the lines of the log.
    warnings.filterwarnings("ignore", "DSA is deprecated")

    from msgspec.structs import replace

    from wattlease.adapters.openadr import adapter, exchange, settings
    from wattlease.client.asynchronous import AsyncClient
    from wattlease.config import fleet_file, sitefile
    from wattlease.system.logs import Log

    try:
        site = fleet_file.load(site_file) or sitefile.load(site_file, {"openadr": settings.read})
        table = settings.read(site)
        files = ("cert_file", "key_file", "ca_file")
        table = replace(
            table, **{key: str(site_file.parent / getattr(table, key)) for key in files}
        )
        exchange.tls_context(table)  # Bad files are an error now, not at each request.
        client = AsyncClient(read_profile(config), timeout_s=adapter.CALL_S)
    except (OSError, ValueError) as error:
        fail(str(error))
    log = Log("openadr")
    # It sets itself to log every sample of every report.
    logging.getLogger("openleadr").setLevel(logging.WARNING)
    run_until_stopped(adapter.OpenAdrAdapter(site, table, client, log).run, client, log)
