"""Wording for very large jobs, and for the ways in which a site could jolt the grid."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

from wattlease.cli.wording import power
from wattlease.model.minute_ramp import MINUTE_S

if TYPE_CHECKING:
    from wattlease.model.swing_views import LeaderlessFall, OfferHolder
    from wattlease.model.views import Status

JOBS_SHOWN = 3
CURES = {
    "full_speed": "it runs at full speed, and should allow caps and throttles",
    "least_speed": "it has a least speed, and should allow a lower one",
    "never_paused": "it may never be paused, and should allow a throttle",
    "too_large": "its servers can only throttle in pulses, and it is too large for that",
    "unmeasured": (
        "its throttle has yet to be measured, at a quiet time with room in the ramp. "
        "If such servers have no GPUs and no job with a CPU quota, set `probe_by_slices`"
    ),
    "no_throttle": "its servers have no throttle that works: see `wattlease doctor`",
    "slow_pause": "it needs a longer deadline, or shorter steps",
}


def swing_alarms(status: "Status") -> Iterator[str]:
    cure = "No cap that it allows can stop that." if status.smooth else "Set `smooth = true`."
    for swing in [each for each in status.swings if each.breaks_ramp][:JOBS_SHOWN]:
        yield f"Job {swing.job} swings by {power(swing.left_mw)}, over the ramp limit. {cure}"


def band_swing(swing_mw: float | None) -> str | None:
    return None if swing_mw is None else f"up to {power(swing_mw)} at 0.1 to 2 Hz"


def fall(view: "LeaderlessFall | None") -> str | None:
    if view is None:
        return None
    steepest = f"at up to {power(view.mw_per_s)}/s"
    if view.within_s > MINUTE_S:
        pace = f"at {power(view.mw_per_s * MINUTE_S)}/min"
        return f"power would fall by {power(view.mw)} within {view.within_s:.0f} s, {pace}"
    return f"power would fall by {power(view.mw)} within {view.within_s:.3g} s, {steepest}"


def held_down_by(holders: "list[OfferHolder]") -> list[tuple[str, str]]:
    """A line for each job, with what would free it."""
    return [
        ("held down by", f"job {x.job} on {x.servers:,} servers, {power(x.held_mw)}: {_cure(x)}")
        for x in holders
    ]


def _cure(holder: "OfferHolder") -> str:
    if holder.needs_ramp_mw_per_s is None:
        return CURES[holder.cause]
    return (
        f"{CURES[holder.cause]}; that needs a ramp limit of {power(holder.needs_ramp_mw_per_s)}/s"
    )


def smoothing(status: "Status") -> str | None:
    if not status.smooth:
        return None
    capped = sorted((x for x in status.swings if x.cap_w is not None), key=lambda x: -x.swing_mw)
    shown = [
        f"{x.job} swings by {power(x.left_mw)} of {power(x.swing_mw)}, under {x.cap_w:,.0f} W"
        for x in capped[:JOBS_SHOWN]
    ]
    return "; ".join(shown + ["and more"] * (len(capped) > JOBS_SHOWN)) or "no job needs it"
