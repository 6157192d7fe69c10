"""`wattlease calibrate`: measures what the site file should say of this server."""

import math
import shlex
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.doctor import ServerOption, load_site, own_server, unwind_on_signals
from wattlease.cli.options import positive
from wattlease.cli.terminal import Exit, Format, FormatOption, fail, print_json, warn
from wattlease.config import quantities

if TYPE_CHECKING:
    from wattlease.devices.calibration import Calibration


def command(
    site_file: Path,
    load: Annotated[str, typer.Option(help="A command that draws all it can until it is killed.")],
    server: ServerOption = None,
    watch: Annotated[str, typer.Option(help="How long to watch each step.")] = "15s",
    rounds: Annotated[int, typer.Option(min=1, max=100)] = 3,
    output: FormatOption = Format.TEXT,
) -> None:
    """Measure this server's cap range, settle times and meter lag, and print site-file lines.

    Run it as root on a drained server, with its agent and guard stopped. It restores the limits.
    """
    from wattlease.devices import calibration, factory, settings
    from wattlease.devices.load import ProcessLoad
    from wattlease.model.ports import DeviceError

    watch_s = positive(quantities.seconds, "--watch", watch)
    program = _words(load)
    site = load_site(site_file)
    name, kind = own_server(site, server)
    control = factory.open_control(settings.read(site.sections), kind, name)
    declared_w = site.type_named[kind].min_cap_w, site.type_named[kind].peak_w
    unwind_on_signals()
    try:
        warn(f"The limits are {dict(control.limits())}, and will be restored.")
        warn(f"This takes {(1 + calibration.STEPS_PER_ROUND * rounds) * watch_s:.0f} s.")
        with closing(ProcessLoad(program)) as busy:
            found = calibration.calibrate(
                control, busy, factory.HERE.clock, declared_w, watch_s=watch_s, rounds=rounds
            )
    except DeviceError as error:
        fail(str(error), Exit.FAILED)
    if output is Format.JSON:
        print_json(found, indent=2)
    else:
        print(_site_file_lines(kind, found), end="")


def _words(load: str) -> list[str]:
    try:
        return shlex.split(load) or fail("--load: give a command")
    except ValueError as error:
        fail(f"--load: {error}")


def _site_file_lines(kind: str, found: "Calibration") -> str:
    """Rounded up, which is the side on which admission offers less."""
    import tomli_w

    watts = {key: math.ceil(getattr(found, key)) for key in ("idle_w", "min_cap_w", "peak_w")}
    ratings = {
        key: math.ceil(getattr(found, key) * 1000) / 1000
        for key in ("cap_settle_s", "pause_settle_s", "meter_lag_s", "meter_noise")
    }
    return (
        f"# The load drew {found.busy_w:.0f} W: that is its workload's busy_w.\n"
        f"[[server_types]]\n{tomli_w.dumps({'name': kind, **watts})}\n"
        f"# These hold for the whole site: keep the largest from all its server types.\n"
        f"[ratings]\n{tomli_w.dumps(ratings)}"
    )
