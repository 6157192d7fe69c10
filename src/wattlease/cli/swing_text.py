"""Wording for large jobs' swings."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

from wattlease.cli.wording import power

if TYPE_CHECKING:
    from wattlease.model.views import Status

JOBS_SHOWN = 3


def swing_alarms(status: "Status") -> Iterator[str]:
    cure = "No cap that it allows can stop that." if status.smooth else "Set `smooth = true`."
    for swing in [each for each in status.swings if each.breaks_ramp][:JOBS_SHOWN]:
        yield f"Job {swing.job} swings by {power(swing.left_mw)}, over the ramp limit. {cure}"


def smoothing(status: "Status") -> str | None:
    if not status.smooth:
        return None
    capped = sorted((x for x in status.swings if x.cap_w is not None), key=lambda x: -x.swing_mw)
    shown = [
        f"{x.job} swings by {power(x.left_mw)} of {power(x.swing_mw)}, under {x.cap_w:,.0f} W"
        for x in capped[:JOBS_SHOWN]
    ]
    return "; ".join(shown + ["and more"] * (len(capped) > JOBS_SHOWN)) or "no job needs it"
