"""AMD GPUs, through ROCm's `amdsmi`. Its limits are microwatts, and its readings whole watts."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any

from wattlease.devices.clock_locks import ClockSetting
from wattlease.devices.control import Limits
from wattlease.model.ports import DeviceError

MICRO = 1_000_000
LOWEST_SHARE = 0.3
"""Of the default limit, where the driver states a lowest of 0 W, which no GPU can hold."""
BUSY_PERCENT = 10
CLOCK_STEP_MHZ = 5
LEVEL_PREFIX = "AMDSMI_DEV_PERF_LEVEL_"

Library = Any
"""The `amdsmi` module, which has no types, or a stand-in for it."""


class AmdGpu:
    """One die. On a board with two, the first has the limit and the meter of both."""

    def __init__(self, library: Library, handle: object, index: int) -> None:
        self._smi, self._handle, self.name = library, handle, f"GPU {index}"

    @property
    def model(self) -> str:
        return str(self._ask(self._smi.amdsmi_get_gpu_asic_info)["market_name"])

    def has_limit(self) -> bool:
        """One that cannot say is left out, and so shows in the count."""
        with suppress(DeviceError):
            return self.limit_w() > 0
        return False

    def draw_w(self) -> float:
        """From the MI300 on there is an instant reading, and before it only a mean."""
        power = self._ask(self._smi.amdsmi_get_power_info)
        for key in ("current_socket_power", "average_socket_power"):
            if draw_w := _number(power.get(key)):
                return draw_w
        raise DeviceError(f"{self.name} gives no reading")

    def range_w(self) -> tuple[float, float]:
        caps = self._ask(self._smi.amdsmi_get_power_cap_info)
        default_w = (caps["default_power_cap"] or caps["max_power_cap"]) / MICRO
        if not default_w:
            raise DeviceError(f"{self.name} states no range for its limit")
        return caps["min_power_cap"] / MICRO or round(LOWEST_SHARE * default_w), default_w

    def limit_w(self) -> float:
        limit_uw: int = self._ask(self._smi.amdsmi_get_power_cap_info)["power_cap"]
        return limit_uw / MICRO

    def set_limit(self, limit_w: float) -> None:
        """The kernel keeps whole watts."""
        self._ask(self._smi.amdsmi_set_power_cap, 0, int(limit_w) * MICRO)
        if self.limit_w() != int(limit_w):
            raise DeviceError(f"{self.name} did not keep a limit of {limit_w:.0f} W")

    def persistent(self) -> bool:
        return True

    def power_floor_w(self) -> float:
        return 0.0

    def limits(self) -> Limits:
        return {self.name: self.limit_w()}

    def restore(self, limits: Limits) -> None:
        self.set_limit(limits[self.name])

    def busy_mhz(self) -> int | None:
        activity = _number(self._ask(self._smi.amdsmi_get_gpu_activity)["gfx_activity"])
        return _number(self._clock()["clk"]) if (activity or 0) >= BUSY_PERCENT else None

    def clock_setting(self) -> ClockSetting:
        clock = self._clock()
        lowest_mhz, highest_mhz = _number(clock["min_clk"]), _number(clock["max_clk"])
        if not (lowest_mhz and highest_mhz):
            raise DeviceError(f"{self.name} states no range for its clock")
        level: str = self._ask(self._smi.amdsmi_get_gpu_perf_level)
        return ClockSetting(lowest_mhz, highest_mhz, level.removeprefix(LEVEL_PREFIX))

    def lockable_mhz(self, found: ClockSetting) -> Sequence[int]:
        """Most kernels refuse a highest clock that is not above the lowest."""
        return range(found.lowest_mhz + CLOCK_STEP_MHZ, found.highest_mhz + 1, CLOCK_STEP_MHZ)

    def lock(self, mhz: int) -> None:
        """This also puts the GPU at the performance level `MANUAL`."""
        self._ask(self._smi.amdsmi_set_gpu_clk_limit, "sclk", "max", mhz)

    def unlock(self, found: ClockSetting) -> None:
        """Leaving `MANUAL` lifts the limit."""
        smi = self._smi
        if found.mode == "MANUAL":
            self.lock(found.highest_mhz)
        elif found.mode == "DETERMINISM":
            self._ask(smi.amdsmi_set_gpu_perf_determinism_mode, found.highest_mhz)
        else:
            self._ask(smi.amdsmi_set_gpu_perf_level, smi.AmdSmiDevPerfLevel[found.mode])

    def _clock(self) -> Any:
        return self._ask(self._smi.amdsmi_get_clock_info, self._smi.AmdSmiClkType.GFX)

    def _ask(self, call: Callable[..., Any], *arguments: object) -> Any:
        with _explained(self._smi, self.name):
            return call(self._handle, *arguments)


class AmdDriver:
    def __init__(self, load: Callable[[], Library]) -> None:
        self._load = load

    def boards(self) -> list[AmdGpu]:
        return [die for die in self.clocked() if die.has_limit()]

    def clocked(self) -> list[AmdGpu]:
        """A partitioned GPU shows several times, as functions of one PCI device."""
        library, first_of = self._load(), dict[str, object]()
        with _explained(library, "the AMD driver"):
            library.amdsmi_init()
            for handle in library.amdsmi_get_processor_handles():
                address: str = library.amdsmi_get_gpu_device_bdf(handle)
                first_of.setdefault(address.rpartition(".")[0], handle)
        return [AmdGpu(library, handle, index) for index, handle in enumerate(first_of.values())]

    def close(self) -> None:
        """The library stays open, since the cap and the throttle share its handles."""


def _number(value: object) -> int | None:
    """What a GPU lacks comes as "N/A", or as 16 bits that are all set."""
    return value if isinstance(value, int) and 0 <= value < 0xFFFF else None


@contextmanager
def _explained(library: Library, subject: str) -> Iterator[None]:
    try:
        yield
    except library.AmdSmiException as error:
        raise DeviceError(f"{subject}: {' '.join(str(error).split())}") from error
