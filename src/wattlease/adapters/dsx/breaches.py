"""Breach alerts: a feed's measured power is over a target that is due."""

from datetime import datetime
from math import inf
from uuid import UUID, uuid4

from msgspec import Struct
from msgspec.structs import replace

from wattlease.adapters.common.limit_link import LimitReading
from wattlease.adapters.dsx.messages import Json
from wattlease.adapters.dsx.power_state import megawatts
from wattlease.adapters.dsx.timeline import LoadTarget
from wattlease.model.site import TARGET_SLACK

CRITICAL_SHARE = 0.2
"""The schema calls a breach critical once it is this far over its target."""


class FeedBreach(Struct, frozen=True):
    id: UUID
    detected_at: datetime
    target: LoadTarget
    critical: bool


def judge_breach(
    breach: FeedBreach | None, target: LoadTarget, reading: LimitReading
) -> FeedBreach | None:
    """The breach that stands after this reading. It begins over the slack that verdicts allow,
    and ends only at the target, so that noise cannot raise one alert after another."""
    if not reading.measured:
        return breach
    due_mw = _due_mw(target, reading)
    if reading.power_mw <= due_mw * (1 if breach else 1 + TARGET_SLACK):
        return None
    critical = reading.power_mw > due_mw * (1 + CRITICAL_SHARE)
    if breach is None:
        return FeedBreach(uuid4(), reading.at, target, critical)
    return replace(breach, target=target, critical=True) if critical > breach.critical else breach


def _due_mw(target: LoadTarget, reading: LimitReading) -> float:
    """In a target's first deadline, the higher limit before it may still be what is owed."""
    standing = reading.standing
    if reading.at.timestamp() >= target.start_s + standing.request.deadline_s:
        return target.limit_mw
    return max(target.limit_mw, inf if standing.owed_mw is None else standing.owed_mw)


def breach_alert(tag: str, breach: FeedBreach, status: str, reading: LimitReading) -> Json:
    """It asks nobody to shut servers down or trip breakers, since that would lose jobs' work."""
    details = {"breach_id": breach.id, "detected_at": breach.detected_at}
    resolved = status == "resolved"
    return {
        "feed_tag": tag,
        "status": status,
        "severity": "critical" if breach.critical else "warning",
        "breach": details | ({"resolved_at": reading.at} if resolved else {}),
        "target": {
            "correlation_id": breach.target.origin.correlation_id,
            "load_constraint": megawatts(breach.target.limit_mw),
        },
        "measured_load": megawatts(reading.power_mw),
        "infrastructure_actions": [],
        **({} if resolved else {"shed_hints": []}),
    }
