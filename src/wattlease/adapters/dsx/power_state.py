"""What a status message says of one feed."""

from dataclasses import dataclass
from datetime import UTC, datetime
from math import inf, isclose, isfinite
from typing import Literal

from wattlease.adapters.common.limit_link import LimitReading
from wattlease.adapters.dsx.messages import Json
from wattlease.adapters.dsx.timeline import LoadTarget
from wattlease.model.site import TARGET_SLACK


@dataclass
class FeedRamp:
    """Follows the limit that the cluster has, to tell when power starts and stops moving."""

    limit_mw: float | None = None
    direction: Literal["down", "up"] | None = None

    def event(self, reading: LimitReading) -> str | None:
        before_mw, limit_mw = self.limit_mw, _limit_mw(reading)
        self.limit_mw = limit_mw
        if before_mw is not None and limit_mw != before_mw:
            self.direction = "down" if limit_mw < before_mw else "up"
            return f"start_ramp_{self.direction}"
        if self.direction and self._has_arrived(reading):
            ended, self.direction = self.direction, None
            return f"end_ramp_{ended}"
        return None

    def _has_arrived(self, reading: LimitReading) -> bool:
        is_due = reading.latest is None or reading.at >= reading.latest.due
        if self.direction == "down":
            floor_mw = reading.standing.request.floor_mw if is_due else 0.0
            return reading.power_mw <= max(_limit_mw(reading), floor_mw)
        is_near = reading.power_mw >= _limit_mw(reading) * (1 - TARGET_SLACK)
        return is_near or (is_due and reading.steady)


def megawatts(power_mw: float) -> Json:
    return {"value": power_mw, "unit": "megawatt"}


def feed_state(
    targets: list[LoadTarget], reading: LimitReading, ramp: FeedRamp, event: str
) -> Json:
    """The first of `targets` rules now. It is active only once the cluster has committed it."""
    present, held_mw = targets[0], _limit_mw(reading)
    is_held = held_mw <= present.limit_mw or isclose(held_mw, present.limit_mw, abs_tol=1e-9)
    active = isfinite(present.limit_mw) and is_held and reading.standing.state == "standing"
    return {
        "metadata": {
            "power_minimum": megawatts(reading.standing.request.floor_mw),
            "power_maximum": megawatts(reading.peak_mw),
            "default_constraint": megawatts(reading.peak_mw),
        },
        "targets": [_listed(x, active and x is present) for x in targets if isfinite(x.limit_mw)],
        "calculated_load": megawatts(reading.power_mw),
        "in_flight": ramp.direction is not None,
        "event": event,
        "compliant": reading.power_mw <= present.limit_mw,
        **({"power_event_start_time": _instant(present.start_s)} if active else {}),
    }


def _listed(target: LoadTarget, active: bool) -> Json:
    edges_s = {"start_time": target.start_s, "end_time": target.end_s}
    return {
        "active": active,
        "load_constraint": megawatts(target.limit_mw),
        "interval": {key: _instant(at_s) for key, at_s in edges_s.items() if isfinite(at_s)},
        "strategy": {"best_effort": target.best_effort},
        "correlation_id": target.origin.correlation_id,
    }


def _limit_mw(reading: LimitReading) -> float:
    return inf if reading.limit_mw is None else reading.limit_mw


def _instant(unix_s: float) -> datetime:
    return datetime.fromtimestamp(unix_s, UTC)
