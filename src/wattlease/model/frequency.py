"""The grid's frequency: the sensors that show it, and what their readers say of them."""

from typing import Any, NamedTuple

from msgspec import Struct

from wattlease.model.site import Site

BAND = 0.1
"""No grid runs further than this share from its nominal frequency."""
USUAL_REFRESH_S = 0.02
"""A sensor's default, for which every reach already allows."""
REFRESHES_TO_FIRE = 3
"""One to show a fall, one and a half to confirm a value that stays the same, and two polls."""


class Sensor(NamedTuple):
    """A meter, or a protection relay's contact."""

    name: str
    readers: tuple[str, ...]
    """The relays that read it."""
    refresh_s: float
    noise_hz: float
    """One standard deviation."""
    frozen_s: float
    """It is not believed once its readings have not changed for this long."""


class SensorReading(NamedTuple):
    hz: float
    volts: float | None = None


class SensorView(Struct, frozen=True):
    """One sensor, as one relay last read it."""

    name: str
    reader: str
    hz: float | None
    """None if it is not believed. A contact shows its trip frequency, or else the nominal one."""
    fault: str | None
    unreached: tuple[str, ...] = ()
    """The live relays that this reader could not send a trigger to."""


def frequency_table(site: Site) -> dict[str, Any]:
    """The site file's `[devices.frequency]`, or nothing."""
    table: dict[str, Any] = site.sections.get("devices", {}).get("frequency", {})
    return table


def sensors_lag_s(site: Site) -> float:
    """How much later than a usual sensor the slowest may fire. All the others may have failed."""
    table = frequency_table(site)
    sensors = (*table.get("meters", {}).values(), *table.get("contacts", {}).values())
    slowest_s: float = max((each.get("refresh_s", 0.0) for each in sensors), default=0.0)
    return REFRESHES_TO_FIRE * max(slowest_s - USUAL_REFRESH_S, 0.0)


def sensor_views(site: Site, told: list[SensorView]) -> list[SensorView]:
    """What relays have told, and one more for each sensor of which none has."""
    table, named = frequency_table(site), {view.name for view in told}
    unread = sorted({*table.get("meters", ()), *table.get("contacts", ())} - named)
    return [*told, *(SensorView(name, "", None, "no live relay reads it") for name in unread)]


def unsensed(site: Site, trigger_hz: float, full_hz: float | None) -> str | None:
    """Why this site's sensors could not fire a reserve on these terms, if they could not."""
    if not (table := frequency_table(site)):
        return "the site file has no [devices.frequency], so a reserve can only be called"
    nominal_hz = table["nominal_hz"]
    if not nominal_hz * (1 - BAND) < (full_hz or trigger_hz) <= trigger_hz < nominal_hz:
        return f"its frequencies must be a little under this grid's {nominal_hz:g} Hz"
    trips_hz = sorted({contact["trip_hz"] for contact in table.get("contacts", {}).values()})
    if table.get("meters") or (full_hz is None and trigger_hz in trips_hz):
        return None
    trips = " or ".join(f"{trip_hz:g}" for trip_hz in trips_hz)
    return f"this site has no frequency meters, only contacts that trip at {trips} Hz"
