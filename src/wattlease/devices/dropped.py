"""Devices that were capped in this boot, and that the server's present type does not have."""

import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from wattlease.devices.control import Control
from wattlease.devices.settings import TypeSettings

CPUS, BMC = "rapl", "redfish"
GPUS = {"nvidia": "gpus", "amd": "amdgpus"}
SAME_W = 0.5

_log = logging.getLogger(__name__)


def capped_by(own: TypeSettings) -> dict[str, int]:
    """How many of each family of devices a cap on this type reaches."""
    if own.redfish:
        return {BMC: 1}
    counts = {CPUS: int(own.rapl == "cap"), GPUS[own.gpu_vendor]: own.gpus}
    return {family: count for family, count in counts.items() if count}


class LiftingControl:
    """A control that lists what it caps, and lifts the caps of the listed devices that it lacks.

    It does so at its first cap of `peak_w`, since only a lease gives that, and within the ramp.
    """

    def __init__(
        self,
        control: Control,
        own: TypeSettings,
        peak_w: float,
        listed: Path,
        lift: Callable[[str, int], None],
    ) -> None:
        """`listed` is a folder in memory, which the agent and the guard share."""
        self._control, self._own, self._peak_w = control, capped_by(own), peak_w
        self._listed, self._lift = listed, lift
        self._has_listed = self._has_lifted = False

    def __getattr__(self, name: str) -> Any:
        return getattr(self._control, name)

    def set_cap(self, cap_w: float) -> None:
        if not self._has_listed:
            self._list_own()
        self._control.set_cap(cap_w)
        if not self._has_lifted and cap_w > self._peak_w - SAME_W:
            self._has_lifted = True
            self._lift_others()

    def _list_own(self) -> None:
        with suppress(OSError):
            self._listed.mkdir(parents=True, exist_ok=True)
            for family, count in self._own.items():
                (self._listed / f"{family}-{count}").touch()
            self._has_listed = True

    def _lift_others(self) -> None:
        for entry in self._listed.glob("*-*"):
            family, _, count = entry.name.partition("-")
            if family not in self._own:
                try:
                    self._lift(family, int(count))
                    entry.unlink(missing_ok=True)
                except Exception as error:  # It may have been taken out, which fails no cap.
                    _log.warning("the cap on the former type's %s stays: %s", family, error)
