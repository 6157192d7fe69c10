"""CPUs, through Linux's powercap files for RAPL."""

import os
import re
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Protocol

from wattlease.devices.chips import Chip, Found, MissingChip
from wattlease.devices.control import Limits, TimeSource
from wattlease.model.ports import DeviceError

POWERCAP = "/sys/class/powercap"
MICRO = 1e6
STEP_W = 1.0
"""The kernel rounds a limit down to the CPU's own unit, which is no more than this."""
SHORTEST_S = 0.02
"""The counter moves about once a millisecond, so a shorter interval is mostly rounding."""
LONGEST_S = 2.0
"""The mean of a longer interval is old news, and at last hides a second wrap."""
HIGHEST_W = 2000.0
FLOOR_SHARE = 0.5
"""RAPL states no lowest limit, and takes ones that it cannot hold. This share of TDP is ours."""

# This leaves out `intel-rapl-mmio`, which shows the same packages a second time.
_ZONE = re.compile(r"intel-rapl(:[0-9a-f]+)+")


class PowercapFiles(Protocol):
    """The powercap folder. Each call may raise `OSError`."""

    def names(self, folder: str) -> list[str]: ...

    def read(self, path: str) -> str: ...

    def write(self, path: str, text: str) -> None: ...


class Sysfs:
    def __init__(self, root: str = POWERCAP) -> None:
        self._root = root

    def names(self, folder: str) -> list[str]:
        return sorted(os.listdir(os.path.join(self._root, folder)))

    def read(self, path: str) -> str:
        with open(os.path.join(self._root, path), encoding="utf-8") as file:
            return file.read().strip()

    def write(self, path: str, text: str) -> None:
        with open(os.path.join(self._root, path), "w", encoding="utf-8") as file:
            file.write(text)


class Zone:
    """An energy counter, read as mean power since the last reading."""

    def __init__(self, files: PowercapFiles, folder: str, clock: TimeSource) -> None:
        self._files = files
        self._folder = folder
        self._clock = clock
        self._last: tuple[float, int] | None = None
        self.name = f"{folder} ({self._text('name')})"

    def draw_w(self) -> float:
        if self._last is None or self._clock.monotonic() - self._last[0] > LONGEST_S:
            self._last = self._count()
        then, then_uj = self._last
        self._clock.sleep(max(0.0, then + SHORTEST_S - self._clock.monotonic()))
        now, now_uj = self._last = self._count()
        used_uj = now_uj - then_uj
        if used_uj < 0:
            used_uj += self._number("max_energy_range_uj")
        draw_w = used_uj / MICRO / (now - then)
        if draw_w > HIGHEST_W:
            raise DeviceError(f"{self.name}: the energy counter jumped ({draw_w:.0f} W)")
        return draw_w

    def repeats(self, other: "Zone") -> bool:
        """One counter, read through both in turn, gives three values in order."""
        first_uj, own_uj, last_uj = (zone._number("energy_uj") for zone in (other, self, other))
        wrap_uj = other._number("max_energy_range_uj") + 1
        return (own_uj - first_uj) % wrap_uj <= (last_uj - first_uj) % wrap_uj

    def _count(self) -> tuple[float, int]:
        energy_uj = self._number("energy_uj")
        return self._clock.monotonic(), energy_uj

    def _number(self, file: str) -> int:
        text = self._text(file)
        if not text.isdecimal():
            raise DeviceError(f"{self._folder}/{file} holds {text!r}, not a number")
        return int(text)

    def _text(self, file: str) -> str:
        path = f"{self._folder}/{file}"
        with _explained(path):
            return self._files.read(path)


class Package(Zone):
    """A CPU that is metered. A running one always uses energy."""

    def draw_w(self) -> float:
        draw_w = super().draw_w()
        if draw_w == 0:
            raise DeviceError(f"{self.name}: the energy counter stands still")
        return draw_w


class CappedPackage(Package):
    """Both limits are set, or the CPU would run at the short-term one for the long-term window."""

    def __init__(
        self, files: PowercapFiles, folder: str, clock: TimeSource, lowest_w: float | None
    ) -> None:
        super().__init__(files, folder, clock)
        self._lowest_w = lowest_w
        with _explained(folder):
            found = files.names(folder)
        # Constraints are numbered by which ones the CPU has, so they are found by name.
        named = {
            self._text(file): file.removesuffix("_name")
            for file in found
            if re.fullmatch(r"constraint_\d+_name", file)
        }
        if "long_term" not in named:
            raise DeviceError(
                f'{self.name} has no power limit, as on AMD CPUs: set rapl = "meter" and cap '
                "the GPUs, or use redfish = true"
            )
        self._long_term = named["long_term"]
        self._limit_files = [
            f"{named[name]}_power_limit_uw" for name in ("long_term", "short_term") if name in named
        ]

    def range_w(self) -> tuple[float, float]:
        rated_w = self._number(f"{self._long_term}_max_power_uw") / MICRO
        if rated_w <= 0:
            raise DeviceError(f"{self.name} does not state its rated power")
        return min(self._lowest_w or FLOOR_SHARE * rated_w, rated_w), rated_w

    def limit_w(self) -> float:
        if not self._number("enabled"):
            return float("inf")
        return max(self._number(file) for file in self._limit_files) / MICRO

    def set_limit(self, limit_w: float) -> None:
        for file in self._limit_files:
            self._write(file, int(limit_w * MICRO))
        # This also sets the clamp bit, without which the CPU does not go under its base clock.
        self._write("enabled", 1)
        if abs(self.limit_w() - limit_w) > STEP_W:
            raise DeviceError(
                f"{self.name} ignored a limit of {limit_w:.0f} W: is it locked by the BIOS?"
            )

    def limits(self) -> Limits:
        return {f"{self._folder}/{file}": self._number(file) for file in self._settings()}

    def restore(self, limits: Limits) -> None:
        for file in self._settings():
            self._write(file, limits[f"{self._folder}/{file}"])

    def _settings(self) -> list[str]:
        return [*self._limit_files, "enabled"]

    def _write(self, file: str, value: int) -> None:
        path = f"{self._folder}/{file}"
        with _explained(path, denied="the BIOS has locked the limit, or this is not root"):
            self._files.write(path, str(value))


def find_cpus(
    files: PowercapFiles, clock: TimeSource, *, cap: bool, lowest_w: float | None = None
) -> Found:
    """Packages and their memory. `core`, `uncore` and `psys` overlap them and are left out."""
    with _explained(POWERCAP):
        folders = list(filter(_ZONE.fullmatch, files.names("")))
    finder = _ZoneFinder(files, clock)
    for folder in folders:
        try:
            finder.add(folder, cap, lowest_w)
        except Exception as error:  # One zone's fault must not hide the others.
            finder.chips.append(MissingChip(folder, str(error)))
    if not (finder.chips or any(isinstance(part, Package) for part in finder.meters)):
        raise DeviceError(f"{POWERCAP} shows no CPU package: is intel_rapl_msr loaded?")
    return finder.chips, finder.meters


class _ZoneFinder:
    def __init__(self, files: PowercapFiles, clock: TimeSource) -> None:
        self._files, self._clock = files, clock
        self._seen: defaultdict[tuple[str, str], list[Zone]] = defaultdict(list)
        self.chips: list[Chip] = []
        self.meters: list[Zone] = []

    def add(self, folder: str, cap: bool, lowest_w: float | None) -> None:
        kind = self._kind(folder)
        package = kind.startswith("package-")
        if folder.count(":") == 1 and not kind.startswith(("package-", "psys", "dram")):
            raise DeviceError(f"{folder} is named {kind!r}, so its power cannot be counted")
        if not (package or kind == "dram") or self._repeats(folder, kind):
            return
        if package and cap:
            self.chips.append(CappedPackage(self._files, folder, self._clock, lowest_w))
        else:
            self.meters.append((Package if package else Zone)(self._files, folder, self._clock))

    def _kind(self, folder: str) -> str:
        with _explained(f"{folder}/name"):
            return self._files.read(f"{folder}/name")

    def _repeats(self, folder: str, kind: str) -> bool:
        """Each of Intel's dies has a counter. On older kernels each of AMD's shows its socket's."""
        top = ":".join(folder.split(":")[:2])
        socket, _, die = self._kind(top).partition("-die-")
        if not die:
            return False
        zone = Zone(self._files, folder, self._clock)
        alike = self._seen[socket, "" if folder == top else kind]
        if any(map(zone.repeats, alike)):
            return True
        alike.append(zone)
        return False


@contextmanager
def _explained(path: str, denied: str = "only root may read it") -> Iterator[None]:
    try:
        yield
    except PermissionError as error:
        raise DeviceError(f"{path}: {denied}") from error
    except OSError as error:
        raise DeviceError(f"{path}: {error.strerror}") from error
