"""Finds where a server's chassis keeps its power reading and its limit.

Redfish has three places for them. A BMC may show all three and serve only one.
"""

from collections.abc import Iterable

from wattlease.devices.redfish import Bmc, BmcRefusedError, Keys, Resource
from wattlease.devices.redfish_chassis import own_chassis
from wattlease.devices.redfish_limit import RedfishLimit
from wattlease.model.ports import DeviceError

_SERVER_CONTEXTS = ("Chassis", "SystemBoard")
_PART_CONTEXTS = ("CPU", "GPU", "Memory", "Accelerator", "ASIC", "FPGA", "Fan", "Storage")
"""Prefixes, since the schema also has `CPUSubsystem` and the like."""


class PowerResources:
    """Each list is in the order in which to try it."""

    def __init__(self, bmc: Bmc, chassis: Resource) -> None:
        self._bmc = bmc
        self.readings: list[tuple[str, Keys]] = []
        self.limits: list[RedfishLimit] = []
        self.refusals: list[BmcRefusedError] = []
        self._add_power(chassis)
        self._add_controls(chassis, self._add_metrics(chassis))

    def _add_power(self, chassis: Resource) -> None:
        if (power := self._get(chassis.link("Power"))) is None:
            if self.refusals and self.refusals[0].may_pass:
                raise self.refusals[0]  # Only it can say that a limit would cut the power.
            return
        for keys in (("PowerControl", index) for index in range(power.count("PowerControl"))):
            if not str(power.at(*keys, "PhysicalContext")).startswith(_PART_CONTEXTS):
                self.readings.append((power.path, (*keys, "PowerConsumedWatts")))
                self._add_limit(power, (*keys, "PowerLimit"), "LimitInWatts")
                return

    def _add_metrics(self, chassis: Resource) -> str | None:
        """Gives the control of which its limit is an excerpt."""
        if (metrics := self._get(chassis.link("EnvironmentMetrics"))) is None:
            return None
        self._add_sensor(metrics, "PowerWatts")
        self._add_limit(metrics, ("PowerLimitWatts",), "SetPoint")
        return metrics.text("PowerLimitWatts", "DataSourceUri")

    def _add_controls(self, chassis: Resource, source: str | None) -> None:
        for control in self._power_controls([source]) or self._server_controls(chassis):
            self._add_sensor(control, "Sensor")
            fixed = control.at("Implementation") == "Monitored"
            if not fixed and control.at("SetPointType") in (None, "Single"):
                self._add_limit(control, (), "SetPoint")

    def _server_controls(self, chassis: Resource) -> list[Resource]:
        try:
            paths = self._bmc.members(path) if (path := chassis.link("Controls")) else []
        except BmcRefusedError as error:
            self.refusals.append(error)
            return []
        controls = self._power_controls(paths)
        if len(controls) == 1 and controls[0].at("PhysicalContext") is None:
            return controls
        return [it for it in controls if it.at("PhysicalContext") in _SERVER_CONTEXTS]

    def _power_controls(self, paths: Iterable[str | None]) -> list[Resource]:
        """Units are no guide: vendors write `W`, `Watt` or nothing."""
        return [it for it in map(self._get, paths) if it and it.at("ControlType") == "Power"]

    def _add_sensor(self, resource: Resource, excerpt: str) -> None:
        self.readings.append((resource.path, (excerpt, "Reading")))
        if sensor := resource.text(excerpt, "DataSourceUri"):
            self.readings.append((sensor, ("Reading",)))

    def _add_limit(self, resource: Resource, keys: Keys, name: str) -> None:
        if isinstance(resource.at(*keys), dict):
            self.limits.append(RedfishLimit(self._bmc, resource.path, keys, name))
            self.limits[-1].part_of(resource)

    def _get(self, path: str | None) -> Resource | None:
        try:
            return self._bmc.get(path) if path else None
        except BmcRefusedError as error:
            self.refusals.append(error)
            return None


def find_power(bmc: Bmc) -> PowerResources:
    causes = []
    for chassis in own_chassis(bmc):
        found = PowerResources(bmc, chassis)
        if found.limits:
            return found
        causes += [f"{bmc.url}{chassis.path} offers no power limit", *map(str, found.refusals)]
    raise DeviceError("; ".join(causes))
