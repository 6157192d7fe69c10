"""NVIDIA GPUs, through nvidia-ml-py. Its powers are whole milliwatts."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any

from wattlease.devices.clock_locks import ClockSetting
from wattlease.devices.control import Limits
from wattlease.model.ports import DeviceError

MILLI = 1000
STEP_W = 1.0
SMOOTHING_ENABLED, SMOOTHING_FLOOR_W = 251, 255
"""The ids of two fields, whose names older bindings lack."""
FIELD_MEMBERS = ("dVal", "uiVal", "ulVal", "ullVal", "sllVal", "siVal", "usVal")
"""Where a field's value lies, by its `valueType`."""
FREE, LOCKED = "free", "locked"

Library = Any
"""The `pynvml` module, which has no types, or a stand-in for it."""


class Gpu:
    def __init__(self, library: Library, index: int, own_lock: tuple[int, int] | None) -> None:
        """`own_lock` is the owner's lock on its clock, which NVML has no call to read."""
        self._own_lock = own_lock
        self._steps_mhz: list[int] = []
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
        default_w = default_mw / MILLI
        return max(lowest_mw / MILLI, min(self.power_floor_w(), default_w)), default_w

    def power_floor_w(self) -> float:
        """From Blackwell on, power smoothing burns what a job leaves under its floor."""
        return self._field(SMOOTHING_FLOOR_W) if self._field(SMOOTHING_ENABLED) else 0.0

    def _field(self, number: int) -> float:
        """0 where this GPU or driver lacks it."""
        with _explained(self._nvml, self.name):
            (field,) = self._nvml.nvmlDeviceGetFieldValues(self._handle, [number])
        if field.nvmlReturn != self._nvml.NVML_SUCCESS:
            return 0.0
        return float(getattr(field.value, FIELD_MEMBERS[field.valueType]))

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

    def busy_mhz(self) -> int | None:
        nvml = self._nvml
        with _explained(nvml, self.name):
            reasons = nvml.nvmlDeviceGetCurrentClocksEventReasons(self._handle)
            mhz: int = nvml.nvmlDeviceGetClockInfo(self._handle, nvml.NVML_CLOCK_GRAPHICS)
        return None if reasons & nvml.nvmlClocksEventReasonGpuIdle else mhz

    def clock_setting(self) -> ClockSetting:
        if self._own_lock:
            return ClockSetting(*self._own_lock, LOCKED)
        return ClockSetting(self._steps()[0], self._steps()[-1], FREE)

    def lockable_mhz(self, found: ClockSetting) -> Sequence[int]:
        return self._steps()

    def lock(self, mhz: int) -> None:
        with _explained(self._nvml, self.name):
            self._nvml.nvmlDeviceSetGpuLockedClocks(self._handle, self._steps()[0], mhz)

    def unlock(self, found: ClockSetting) -> None:
        nvml = self._nvml
        with _explained(nvml, self.name):
            if found.mode == LOCKED:
                nvml.nvmlDeviceSetGpuLockedClocks(self._handle, found.lowest_mhz, found.highest_mhz)
            else:
                nvml.nvmlDeviceResetGpuLockedClocks(self._handle)

    def _steps(self) -> list[int]:
        """The clocks that go with the memory's highest, at which a busy GPU runs."""
        if not self._steps_mhz:
            nvml = self._nvml
            with _explained(nvml, self.name):
                memory_mhz = max(nvml.nvmlDeviceGetSupportedMemoryClocks(self._handle), default=0)
                steps = nvml.nvmlDeviceGetSupportedGraphicsClocks(self._handle, memory_mhz)
            if not steps:
                raise DeviceError(f"{self.name} has no clock that can be locked")
            self._steps_mhz = sorted(steps)
        return self._steps_mhz


class NvidiaDriver:
    """One hold on the library, which counts its starts: the cap and the throttle each have one."""

    def __init__(
        self, load: Callable[[], Library], own_lock: tuple[int, int] | None = None
    ) -> None:
        self._load, self._own_lock = load, own_lock
        self._started: Library | None = None

    def boards(self) -> list[Gpu]:
        """Start the library afresh: handles from before a driver's reload are useless."""
        self.close()
        library = self._load()
        with _explained(library, "the NVIDIA driver"):
            library.nvmlInit()
            self._started = library
            count = library.nvmlDeviceGetCount()
        return [Gpu(library, index, self._own_lock) for index in range(count)]

    clocked = boards

    def close(self) -> None:
        library, self._started = self._started, None
        if library is not None:
            with suppress(library.NVMLError):
                library.nvmlShutdown()


@contextmanager
def _explained(library: Library, subject: str) -> Iterator[None]:
    try:
        yield
    except library.NVMLError as error:
        raise DeviceError(f"{subject}: {error}") from error
