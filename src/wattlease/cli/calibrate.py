"""`wattlease calibrate`: measures what the site file should say of this server."""

import math
import shlex
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import places
from wattlease.cli.doctor import (
    ServerOption,
    WatchdogOption,
    load_site,
    own_server,
    unwind_on_signals,
)
from wattlease.cli.options import positive
from wattlease.cli.terminal import Exit, Format, FormatOption, fail, print_json, warn
from wattlease.config import quantities

if TYPE_CHECKING:
    from wattlease.devices.calibration import Calibration, SetShare
    from wattlease.model.site import Site


def command(
    site_file: Path,
    load: Annotated[str, typer.Option(help="A command that draws all it can until it is killed.")],
    server: ServerOption = None,
    watch: Annotated[str, typer.Option(help="How long to watch each step.")] = "15s",
    rounds: Annotated[int, typer.Option(min=1, max=100)] = 3,
    watchdog: WatchdogOption = places.WATCHDOG,
    output: FormatOption = Format.TEXT,
) -> None:
    """Measure this server's caps, throttle and meter, and print site-file lines.

    Run it as root on a drained server, with its agent and guard stopped. It restores the limits.
    """
    from msgspec.structs import replace

    from wattlease.devices import calibration, factory, settings
    from wattlease.devices.load import ProcessLoad
    from wattlease.model.ports import DeviceError

    watch_s = positive(quantities.seconds, "--watch", watch)
    program = _words(load)
    site = load_site(site_file)
    name, kind = own_server(site, server)
    control = factory.open_control(settings.read(site.sections), kind, name)
    clock = factory.HERE.clock
    declared_w = site.type_named[kind].min_cap_w, site.type_named[kind].peak_w
    unwind_on_signals()
    try:
        warn(f"The limits are {dict(control.limits())}, and will be restored.")
        warn(f"This takes {(1 + 2 * calibration.STEPS_PER_ROUND * rounds) * watch_s:.0f} s.")
        with closing(ProcessLoad(program)) as busy:
            found = calibration.calibrate(
                control, busy, clock, declared_w, watch_s=watch_s, rounds=rounds
            )
    except DeviceError as error:
        fail(str(error), Exit.FAILED)
    try:
        with _throttled_load(program, site, name, watchdog) as set_share:
            throttle = calibration.calibrate_throttle(
                control, set_share, clock, found, watch_s=watch_s, rounds=rounds
            )
        found = replace(found, throttle=throttle)
    except DeviceError as error:
        warn(f"The throttle was not measured: {error}")
    if output is Format.JSON:
        print_json(found, indent=2)
    else:
        print(_site_file_lines(kind, found), end="")


@contextmanager
def _throttled_load(
    program: list[str], site: "Site", server: str, watchdog: Path
) -> Iterator["SetShare"]:
    """The load, under the throttle that this server's jobs get."""
    from wattlease.devices import factory, settings
    from wattlease.devices.load import ProcessLoad
    from wattlease.devices.rank_load import throttled_rank
    from wattlease.runner.settings import job_settings

    own = settings.read(site.sections).types.get(site.servers[site.index_of[server]].type)
    if locks := factory.open_clock_locks(own, places.clock_note(watchdog)):
        with closing(ProcessLoad(program)):
            yield locks.set_share
    else:
        with throttled_rank(program, job_settings(site.sections), server) as set_share:
            yield set_share


def _words(load: str) -> list[str]:
    try:
        return shlex.split(load) or fail("--load: give a command")
    except ValueError as error:
        fail(f"--load: {error}")


def _site_file_lines(kind: str, found: "Calibration") -> str:
    """Rounded up, which is the side on which admission offers less."""
    import tomli_w

    watts = {key: math.ceil(getattr(found, key)) for key in ("idle_w", "min_cap_w", "peak_w")}
    keys = ("cap_settle_s", "pause_settle_s", "meter_lag_s", "meter_noise")
    measured = {key: getattr(found, key) for key in keys}
    if found.throttle and found.throttle.settle_s:  # One rating serves both.
        measured["pause_settle_s"] = max(found.pause_settle_s, found.throttle.settle_s)
    ratings = {key: math.ceil(value * 1000) / 1000 for key, value in measured.items()}
    return (
        f"# The load drew {found.busy_w:.0f} W: that is its workload's busy_w.\n"
        f"{_throttle_lines(found)}[[server_types]]\n{tomli_w.dumps({'name': kind, **watts})}\n"
        f"# These hold for the whole site: keep the largest from all its server types.\n"
        f"[ratings]\n{tomli_w.dumps(ratings)}"
    )


def _throttle_lines(found: "Calibration") -> str:
    from wattlease.devices.calibration import TRIED_SHARE

    if (throttle := found.throttle) is None:
        return ""
    if throttle.settle_s is None:
        return "# The throttle had no effect on this load.\n"
    return (
        f"# Asked for {TRIED_SHARE:.0%} of the draw above idle, the throttle left "
        f"{throttle.first_share:.0%}, in {throttle.settle_s:.2f} s.\n"
        f"# At its deepest, under the lowest cap, the server drew {throttle.deepest_w:.0f} W.\n"
    )
