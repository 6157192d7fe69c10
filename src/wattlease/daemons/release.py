"""Taking a server out of the cluster's control, with no cluster."""

import fcntl
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from wattlease.devices.control import READ_BACK_WAITS_S, Control, Limits
from wattlease.devices.found_limits import FoundLimits, RecordingControl
from wattlease.devices.gpu_clocks import GpuClocks
from wattlease.model.ports import DeviceError, Throttle
from wattlease.model.site import ServerType
from wattlease.runner.runner import ProcessRunner

OWN_CAP_SLACK = 1.02


class HeldError(ValueError):
    """A release and the daemons may not run together."""


@contextmanager
def holding(state: Path, *, alone: bool) -> Iterator[None]:
    """The agent and the guard hold the server together. A release holds it alone."""
    state.mkdir(parents=True, exist_ok=True)
    folder = os.open(state, os.O_RDONLY)
    try:
        try:
            fcntl.flock(folder, (fcntl.LOCK_EX if alone else fcntl.LOCK_SH) | fcntl.LOCK_NB)
        except BlockingIOError:
            raise HeldError(
                "the agent, the guard or another release is running here: "
                "run `systemctl stop wattlease-agent wattlease-guard` first"
                if alone
                else "`wattlease release` is running here"
            ) from None
        yield
    finally:
        os.close(folder)


def free_throttle(throttle: Throttle, clocks: GpuClocks | None) -> None:
    """Raises `DeviceError`."""
    if throttle.share() < 1:
        throttle.set_share(1.0)
    if clocks:
        clocks.release()
        clocks.close()


def free_job(runner: ProcessRunner, say: Callable[[str], None]) -> None:
    rank = runner.scan()
    if rank is None or rank.exit_code is not None:
        return
    runner.release()
    runner.resume()
    runner.unthrottle()
    runner.disown()
    say("Its job runs freely again." if rank.paused or rank.held else "Its job runs on.")


def restore_limits(
    control: Control, found: FoundLimits, kind: ServerType, say: Callable[[str], None]
) -> None:
    """Raises `DeviceError`, and then keeps the record for another try."""
    if found.untouched:
        say("Its limits are as they were found.")
        return
    limits = found.read()
    is_back = limits is not None and _put_back(control, limits)
    # A limit outlasts a reinstall, so what was found at the safe cap or under was our own.
    if is_back and control.cap_w() > OWN_CAP_SLACK * kind.leaseless_cap_w:
        say(f"Its limits are back at {limits}.")
    else:
        try:
            _lift(control, kind.peak_w)
        except DeviceError as error:
            raise DeviceError(f"could not lift the cap: {error}") from error
        say(f"No earlier limits could be put back, so its cap is now {kind.peak_w:.0f} W.")
    found.forget()
    if isinstance(control, RecordingControl):
        control.record_again()


def _put_back(control: Control, limits: Limits) -> bool:
    """False if they are another device's, or if this one takes them and changes nothing."""
    ours = control.limits()
    if limits.keys() != ours.keys():
        return False
    control.restore(limits)
    return ours == limits or _comes_to_show(lambda: control.limits() != ours)


def _lift(control: Control, peak_w: float) -> None:
    control.set_cap(peak_w)
    _, highest_w = control.range_w() or (0.0, peak_w)
    if not _comes_to_show(lambda: OWN_CAP_SLACK * control.cap_w() >= min(peak_w, highest_w)):
        raise DeviceError(
            f"the device took {peak_w:.0f} W, and still shows {control.cap_w():.0f} W"
        )


def _comes_to_show(shows: Callable[[], bool]) -> bool:
    for wait_s in READ_BACK_WAITS_S:
        time.sleep(wait_s)
        if shows():
            return True
    return False
