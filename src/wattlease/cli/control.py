"""`wattlease control`."""

import sys
from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.options import HallOption
from wattlease.cli.switching_text import control_line, render_breaks
from wattlease.cli.terminal import Exit, fail, print_text
from wattlease.cli.waiting import AGAIN, ANSWER_S, CHANGE_S, await_status

if TYPE_CHECKING:
    from wattlease.client.blocking import Client
    from wattlease.model.switching import ControlChange
    from wattlease.model.views import Status

app = typer.Typer(help="Put servers under control, or in shadow mode.", no_args_is_help=True)

RAMP_S = 1800.0
"""Parked jobs wait for their servers to boot, and for their restores."""

RackOption = Annotated[str | None, typer.Option("--rack", help="One rack, not a whole hall.")]


@app.command()
def on(hall: HallOption = None, rack: RackOption = None, config: ConfigOption = None) -> None:
    """Take the site, a hall or a rack out of shadow mode, and wait until offers count on it."""
    from wattlease.model.api import SetControl

    with connect(config, undecided=AGAIN, timeout_s=CHANGE_S) as client:
        change = client.set_control(SetControl(True, hall, rack))
        print(f"Servers switched on: {change.servers:,}.", flush=True)
        await_status(client, lambda x: not (x.control and x.control.joining), control_line)


@app.command()
def off(
    hall: HallOption = None,
    rack: RackOption = None,
    breaking: Annotated[
        list[str] | None,
        typer.Option("--break", metavar="ID", help="A promise that this may cancel unasked."),
    ] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only name the promises.")] = False,
    config: ConfigOption = None,
) -> None:
    """Cancel what was promised, ramp back, and leave the site, a hall or a rack in shadow mode."""
    from wattlease.model.api import SetControl

    with connect(config, undecided=AGAIN, timeout_s=CHANGE_S) as client:
        change = client.set_control(SetControl(False, hall, rack, tuple(breaking or ()), dry_run))
        print_text(render_breaks(change))
        if dry_run:
            return
        while not change.applied:  # More may be promised while the operator reads.
            change = client.set_control(SetControl(False, hall, rack, _confirmed(change)))
            print_text(render_breaks(change))
        await_status(client, partial(_is_done, client, hall, rack), control_line, _patience_s)


def _is_done(client: "Client", hall: str | None, rack: str | None, status: "Status") -> bool:
    """Silent or stuck servers elsewhere are no part of this change."""
    if (hall or rack) and (control := status.control) and not control.ramping:
        silent = control.silent and _any_is("silent", client, hall, rack)
        return not (silent or (control.stuck and _any_is("stuck", client, hall, rack)))
    return _is_let_go(status)


def _any_is(state: str, client: "Client", hall: str | None, rack: str | None) -> bool:
    from wattlease.model.names import composed

    offset = 0
    while nodes := client.nodes(hall=hall, state=state, offset=offset).items:
        here = (x for x in nodes if rack is None or composed(x.rack) == composed(rack))
        if any(node.service != "dead" for node in here):
            return True
        offset += len(nodes)
    return False


def _is_let_go(status: "Status") -> bool:
    control = status.control
    return not (control and (control.ramping or control.silent or control.stuck))


def _patience_s(status: "Status") -> float:
    return RAMP_S if status.control and status.control.ramping else ANSWER_S


def _confirmed(change: "ControlChange") -> tuple[str, ...]:
    if not sys.stdin.isatty():
        fail("nothing was changed: name each of those with --break ID", Exit.REFUSED)
    if not typer.confirm("Break these promises?", err=True):
        fail("nothing was changed", Exit.REFUSED)
    return tuple(promise.id for promise in change.breaks)
