"""`wattlease share`: what a site has promised its fleet. Its profile is one of the site's."""

from typing import Annotated

import typer

from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.fleet_text import tie_text
from wattlease.cli.options import positive
from wattlease.cli.terminal import Format, FormatOption, fail, show
from wattlease.config import quantities

app = typer.Typer(help="See, bound and withdraw a site's shares in a fleet.", no_args_is_help=True)

_CHECK = "The change may have been made: see `wattlease share list`."


@app.command("list")
def list_all(output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """Show the site's fleet, its bounds and its shares."""
    with connect(config) as client:
        show(client.fleet(), output, tie_text)


@app.command()
def bound(
    lowest: Annotated[str | None, typer.Option(help="The lowest limit, such as 25MW.")] = None,
    longest: Annotated[str | None, typer.Option(help="The longest window, such as 4h.")] = None,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Set both bounds on new shares. One that is left out is lifted."""
    lowest_mw = None if lowest is None else positive(quantities.watts, "--lowest", lowest) / 1e6
    longest_s = None if longest is None else positive(quantities.seconds, "--longest", longest)
    with connect(config, undecided=_CHECK) as client:
        show(client.bound_fleet(lowest_mw=lowest_mw, longest_s=longest_s), output, tie_text)


@app.command()
def withdraw(
    id: Annotated[str | None, typer.Argument(help="The fleet's event.")] = None,
    every: Annotated[
        bool, typer.Option("--all", help="Every share. A restored site also stops waiting.")
    ] = False,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Stop shedding for the fleet, which may then miss its event."""
    if every == (id is not None):
        fail("give either an event's id or --all")
    with connect(config, undecided=_CHECK) as client:
        show(client.withdraw_share(id), output, tie_text)
