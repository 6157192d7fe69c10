"""`wattlease fleet`: the sites of a fleet. Its profile is one of the fleet's."""

from pathlib import Path
from typing import Annotated

import typer

from wattlease.cli.connection import ConfigOption, connect, read_profile
from wattlease.cli.fleet_text import share_table, site_table
from wattlease.cli.setup import explaining_errors
from wattlease.cli.terminal import Exit, Format, FormatOption, fail, show

app = typer.Typer(help="List a fleet's sites, and add and remove them.", no_args_is_help=True)

SiteName = Annotated[str, typer.Argument(help="The site's name in the fleet.")]
JOINING_S = 10.0
_CHECK = "The change may have been made: see `wattlease fleet sites`."


@app.command()
def sites(output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """List the sites side by side."""
    with connect(config) as client:
        if (listed := client.status().sites) is None:
            fail("this profile is for a site, not a fleet: see `wattlease share list`")
        show(listed, output, site_table)


@app.command()
def join(
    name: SiteName,
    profile: Annotated[
        Path, typer.Argument(help="A profile of the site, with a token of the role fleet.")
    ],
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Add a site, or give the fleet its new token, authority or addresses."""
    import time

    site = read_profile(profile)
    with connect(config, undecided=_CHECK) as client:
        with explaining_errors():
            view = client.join_site(name, site)
        until = time.monotonic() + JOINING_S
        while not (view.fault or (view.state == "member" and view.in_reach)):
            if time.monotonic() > until:
                fail(f"{name} has not answered the fleet, which goes on trying", Exit.UNAVAILABLE)
            time.sleep(0.2)
            view = next((it for it in client.status().sites or () if it.site == name), view)
    if view.fault:
        fail(f"{name} takes no shares: {view.fault}. Join it again, or make it leave.", Exit.FAILED)
    show([view], output, site_table)


@app.command()
def leave(
    name: SiteName,
    force: Annotated[
        bool, typer.Option("--force", help="Forget it at once. Live events count it at its peak.")
    ] = False,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Remove a site, once the events that it is part of are over."""
    with connect(config, undecided=_CHECK) as client:
        show(client.leave_site(name, force=force), output, site_table)


@app.command()
def split(
    id: Annotated[str, typer.Argument(help="The event.")],
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Show each site's share of an event."""
    with connect(config) as client:
        show(client.split(id), output, share_table)
