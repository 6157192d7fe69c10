"""A server capped and metered as a whole by its BMC."""

from typing import Any

from msgspec import Struct

from wattlease.devices.control import Limits
from wattlease.devices.redfish import Bmc, Resource
from wattlease.model.ports import DeviceError

SAMPLE_S = 1.0
HARMLESS_EXCEPTIONS = (None, "NoAction", "LogEventOnly")

Keys = tuple[str | int, ...]


class Schema(Struct, frozen=True):
    """Where one of Redfish's two resources for a chassis keeps its reading and its limit."""

    link: str
    reading: Keys
    control: Keys
    limit: str
    switch: dict[str, str]
    """What else must be set for the limit to hold."""

    def change(self, settings: Limits) -> dict[str, Any]:
        nested: Any = dict(settings)
        for key in reversed(self.control):
            nested = [nested] if isinstance(key, int) else {key: nested}
        return dict(nested)


SCHEMAS = (
    Schema(
        link="Power",
        reading=("PowerControl", 0, "PowerConsumedWatts"),
        control=("PowerControl", 0, "PowerLimit"),
        limit="LimitInWatts",
        switch={},
    ),
    Schema(
        link="EnvironmentMetrics",
        reading=("PowerWatts", "Reading"),
        control=("PowerLimitWatts",),
        limit="SetPoint",
        switch={"ControlMode": "Automatic"},
    ),
)


class BmcControl:
    sample_s = SAMPLE_S

    def __init__(self, bmc: Bmc) -> None:
        self._bmc = bmc
        self._found: tuple[Schema, str] | None = None

    def draw_w(self) -> float:
        schema, resource = self._read()
        draw_w = resource.number(*schema.reading)
        if draw_w is None:
            raise DeviceError(f"{self._bmc.url}{resource.path} has no power reading")
        return draw_w

    def range_w(self) -> tuple[float, float] | None:
        return _stated_range_w(*self._read())

    def check_exception(self) -> None:
        self._require_harmless(*self._read())

    def set_cap(self, cap_w: float) -> None:
        schema, resource = self._read()
        self._require_harmless(schema, resource)
        lowest_w, highest_w = _stated_range_w(schema, resource) or (cap_w, cap_w)
        limit_w = int(min(max(cap_w, lowest_w), highest_w))
        wanted = {schema.limit: limit_w, **schema.switch}
        # The cap is sent again every half minute, and a BMC may write each change to flash.
        if _settings(schema, resource) != wanted:
            self._bmc.patch(resource, schema.change(wanted))
        if limit_w > cap_w:
            raise DeviceError(
                f"asked for {cap_w:.0f} W, but the BMC's lowest limit is {limit_w} W: "
                "run `wattlease calibrate` and correct min_cap_w"
            )

    def limits(self) -> Limits:
        return _settings(*self._read())

    def restore(self, limits: Limits) -> None:
        schema, resource = self._read()
        self._bmc.patch(resource, schema.change(limits))

    def _require_harmless(self, schema: Schema, resource: Resource) -> None:
        exception = resource.at(*schema.control, "LimitException")
        if exception not in HARMLESS_EXCEPTIONS:
            raise DeviceError(
                f"{self._bmc.url} answers a limit that it cannot hold with {exception!r}, which "
                "would kill the job: set its LimitException to LogEventOnly"
            )

    def _read(self) -> tuple[Schema, Resource]:
        if self._found is None:
            self._found = self._find()
        schema, path = self._found
        return schema, self._bmc.get(path)

    def _find(self) -> tuple[Schema, str]:
        chassis_path = self._bmc.system().link("Links", "Chassis", 0)
        if chassis_path is None:
            raise DeviceError(f"{self._bmc.url}: the system names no chassis")
        chassis = self._bmc.get(chassis_path)
        if chassis.at("Links", "ComputerSystems", 1) is not None:
            raise DeviceError(f"{self._bmc.url}{chassis_path} is shared with other servers")
        for schema in SCHEMAS:
            path = chassis.link(schema.link)
            if path is not None and self._bmc.get(path).at(*schema.control) is not None:
                return schema, path
        raise DeviceError(f"{self._bmc.url}{chassis_path} offers no power limit")


def _settings(schema: Schema, resource: Resource) -> Limits:
    return {name: resource.at(*schema.control, name) for name in (schema.limit, *schema.switch)}


def _stated_range_w(schema: Schema, resource: Resource) -> tuple[float, float] | None:
    lowest_w = resource.number(*schema.control, "AllowableMin")
    highest_w = resource.number(*schema.control, "AllowableMax")
    return None if lowest_w is None or highest_w is None else (lowest_w, highest_w)
