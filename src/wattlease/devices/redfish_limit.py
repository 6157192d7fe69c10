"""One place in a BMC that holds a server's power limit."""

from collections.abc import Sequence
from http import HTTPStatus
from math import ceil, inf
from typing import Any

from wattlease.devices.control import Limits
from wattlease.devices.redfish import Bmc, BmcRefusedError, Keys, Resource
from wattlease.model.ports import DeviceError

HARMLESS_EXCEPTIONS = (None, "NoAction", "LogEventOnly")
MODE = "ControlMode"
_BAD_VALUE = (HTTPStatus.BAD_REQUEST, HTTPStatus.CONFLICT)


class RedfishLimit:
    """`keys` lead to the object that has the limit, in watts, as its member `name`."""

    def __init__(self, bmc: Bmc, path: str, keys: Keys, name: str) -> None:
        self._bmc, self.path, self._keys, self._name = bmc, path, keys, name
        # Lenovo takes only `Manual`, and a mode that is always on may be read-only.
        self._modes: list[str | None] = ["Automatic", "Manual", None]

    def read(self) -> Resource:
        """A passing failure is no reason to try another place, which may lack `LimitException`."""
        try:
            return self.part_of(self._bmc.get(self.path))
        except BmcRefusedError as error:
            if error.may_pass:
                raise DeviceError(str(error)) from error
            raise

    def part_of(self, resource: Resource) -> Resource:
        """Its exception is noted, since it holds for the same limit in any other place."""
        found = resource.part(*self._keys)
        exception = found.at("LimitException") or found.at("Oem", "Hpe", "LimitException")
        self._bmc.limit_exceptions[self.path] = exception
        return found

    def read_to_write(self) -> Resource:
        found, noted = self.read(), self._bmc.limit_exceptions.values()
        if exception := next((each for each in noted if each not in HARMLESS_EXCEPTIONS), None):
            raise DeviceError(
                f"{self._bmc.url} answers a limit that it cannot hold with {exception!r}, which "
                "would kill the job: set its LimitException to LogEventOnly"
            )
        return found

    def in_force_w(self, found: Resource) -> float:
        limit_w = found.number(self._name)
        return limit_w if limit_w and found.at(MODE) != "Disabled" else inf

    def holds(self, found: Resource, limit_w: int) -> bool:
        in_mode = found.at(MODE) is None or self._modes[0] in (found.at(MODE), None)
        return in_mode and self.in_force_w(found) == limit_w

    def settings(self, found: Resource) -> Limits:
        mode = {MODE: found.at(MODE)} if found.at(MODE) else {}
        return {self._name: found.at(self._name), **mode}

    def write(self, found: Resource, limit_w: int) -> None:
        if found.at(MODE) is None:
            self._patch(found, {self._name: limit_w})
            return
        changes = [{self._name: limit_w, **({MODE: mode} if mode else {})} for mode in self._modes]
        self._modes.insert(0, self._modes.pop(self._patch_first(found, changes)))

    def restore(self, settings: Limits) -> None:
        found = self.read()
        if self.settings(found) != settings:
            # Cray EX shows a set point of 0 while its limit is off, which is out of range.
            off = [{MODE: "Disabled"}] if settings.get(MODE) == "Disabled" else []
            self._patch_first(found, [settings, *off])

    def _patch_first(self, found: Resource, changes: Sequence[Limits]) -> int:
        """Which was taken. A passing failure must not be a reason to go on to a lesser one."""
        refusals = []
        for index, change in enumerate(changes):
            try:
                self._patch(found, change)
                return index
            except BmcRefusedError as error:
                if error.status not in _BAD_VALUE:
                    raise
                refusals.append(error)
        raise refusals[0]

    def _patch(self, found: Resource, change: Limits) -> None:
        nested: Any = dict(change)
        for key in reversed(self._keys):
            # An empty object leaves an array's element as it is.
            nested = [*[{}] * key, nested] if isinstance(key, int) else {key: nested}
        self._bmc.patch(found, nested)


def bounds_w(found: Resource) -> tuple[float, float]:
    """0 and infinity where none is stated. Cray EX uses names from a draft of the schema."""
    if listed_w := found.numbers("AllowableNumericValues"):
        return min(listed_w), max(listed_w)
    return (
        found.number("AllowableMin") or found.number("SettingRangeMin") or 0.0,
        found.number("AllowableMax") or found.number("SettingRangeMax") or inf,
    )


def nearest_w(found: Resource, cap_w: float) -> int:
    """The highest limit on offer that is not above the cap, or else the lowest."""
    lowest_w, highest_w = bounds_w(found)
    cap_w = min(max(cap_w, lowest_w), highest_w)
    if listed_w := found.numbers("AllowableNumericValues"):
        return int(max(each_w for each_w in listed_w if each_w <= cap_w))
    step_w = max(found.number("Increment") or 1.0, 1.0)
    return ceil(lowest_w) + int(max(cap_w - ceil(lowest_w), 0) // step_w * step_w)
