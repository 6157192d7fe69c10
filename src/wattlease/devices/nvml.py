"""NVIDIA GPUs, through nvidia-ml-py. Its powers are whole milliwatts."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from wattlease.devices.chips import Found, MissingChip
from wattlease.devices.control import Limits
from wattlease.model.ports import DeviceError

MILLI = 1000
STEP_W = 1.0

Library = Any
"""The `pynvml` module, which has no types, or a stand-in for it."""


class Gpu:
    def __init__(self, library: Library, index: int) -> None:
        self._nvml = library
        self.name = f"GPU {index}"
        self._index = index
        self._opened: object = None

    @property
    def _handle(self) -> object:
        """Asked for late, so that a lost GPU does not stop the others being opened."""
        if self._opened is None:  # Not `cached_property`, whose lock all GPUs would share.
            self._opened = self._nvml.nvmlDeviceGetHandleByIndex(self._index)
        return self._opened

    @property
    def model(self) -> str:
        with _explained(self._nvml, self.name):
            return str(self._nvml.nvmlDeviceGetName(self._handle))

    def draw_w(self) -> float:
        """From Ampere on, the plain reading is a mean over a second, so the instant one leads."""
        nvml = self._nvml
        with _explained(nvml, self.name):
            (field,) = nvml.nvmlDeviceGetFieldValues(self._handle, [nvml.NVML_FI_DEV_POWER_INSTANT])
            if field.nvmlReturn == nvml.NVML_SUCCESS:
                draw_mw: int = field.value.uiVal
            else:
                draw_mw = nvml.nvmlDeviceGetPowerUsage(self._handle)
        if draw_mw <= 0:
            raise DeviceError(f"{self.name} reads 0 W")
        return draw_mw / MILLI

    def range_w(self) -> tuple[float, float]:
        """Up to the default limit: some boards take a higher one, which is not ours to give."""
        with _explained(self._nvml, self.name):
            lowest_mw, _ = self._nvml.nvmlDeviceGetPowerManagementLimitConstraints(self._handle)
            default_mw = self._nvml.nvmlDeviceGetPowerManagementDefaultLimit(self._handle)
        return lowest_mw / MILLI, default_mw / MILLI

    def limit_w(self) -> float:
        with _explained(self._nvml, self.name):
            limit_mw: int = self._nvml.nvmlDeviceGetPowerManagementLimit(self._handle)
        return limit_mw / MILLI

    def set_limit(self, limit_w: float) -> None:
        with _explained(self._nvml, self.name):
            self._nvml.nvmlDeviceSetPowerManagementLimit(self._handle, round(limit_w * MILLI))
        if abs(self.limit_w() - limit_w) > STEP_W:
            raise DeviceError(f"{self.name} did not keep a limit of {limit_w:.0f} W")

    def persistent(self) -> bool:
        """Whether the driver, and with it the limit, stays when no program has the GPU open."""
        with _explained(self._nvml, self.name):
            return bool(self._nvml.nvmlDeviceGetPersistenceMode(self._handle))

    def limits(self) -> Limits:
        return {self.name: self.limit_w()}

    def restore(self, limits: Limits) -> None:
        self.set_limit(limits[self.name])


def open_gpus(library: Library) -> list[Gpu]:
    """Start the library afresh: handles from before a driver's reload are useless."""
    with suppress(Exception):  # It may not have been started.
        library.nvmlShutdown()
    with _explained(library, "the NVIDIA driver"):
        library.nvmlInit()
        count = library.nvmlDeviceGetCount()
    return [Gpu(library, index) for index in range(count)]


def find_gpus(library: Library, count: int) -> Found:
    gpus = open_gpus(library)
    # A GPU that the driver has dropped still draws power, which a sum of the others would hide.
    if len(gpus) != count:
        cause = f"the driver shows {len(gpus)} GPUs, but the site file says {count}"
        return [MissingChip("a missing GPU", cause), *gpus], []
    return gpus, []


@contextmanager
def _explained(library: Library, subject: str) -> Iterator[None]:
    try:
        yield
    except library.NVMLError as error:
        raise DeviceError(f"{subject}: {error}") from error
