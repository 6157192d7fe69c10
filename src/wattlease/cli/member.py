"""`wattlease member`: the controllers that hold the log."""

from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.terminal import Exit, Format, FormatOption, fail, show, table

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.views import ControllerView

app = typer.Typer(help="List, add and remove controllers.", no_args_is_help=True)

Name = Annotated[str, typer.Argument(help="The controller's name.")]

CHANGE_S = 30.0
"""A new member must copy the log first."""
_CHECK = "The change may have been made: see `wattlease member list`."


@app.command("list")
def list_all(output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """List the controllers."""
    with connect(config) as client:
        show(client.status().controllers, output, _render)


@app.command()
def add(
    name: Name,
    address: Annotated[str, typer.Argument(help="Its HOST:PORT for cluster traffic.")],
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Add one controller, which must already be running."""
    from wattlease.system import addresses

    try:
        addresses.split(address)
    except ValueError as error:
        fail(str(error))
    with connect(config, undecided=_CHECK, timeout_s=CHANGE_S) as client:
        show(client.add_member(name, address), output, _render)


@app.command()
def remove(name: Name, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """Remove one controller, or call off its joining."""
    with connect(config, undecided=_CHECK, timeout_s=CHANGE_S) as client:
        # The API takes a repeat as done, so a slip in the name would look like success.
        known = name in (member.name for member in client.status().controllers)
        members = client.remove_member(name)
        if not known:
            fail(
                f"there is no member {name!r}, and none of that name is joining now", Exit.NOT_FOUND
            )
        show(members, output, _render)


def _render(members: "list[ControllerView]") -> "RenderableType":
    return table(
        ("NAME", "ADDRESS", "ROLE"),
        [(one.name, one.address, "recovering" if one.recovering else one.role) for one in members],
    )
