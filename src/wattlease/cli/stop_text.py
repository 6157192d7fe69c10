"""What has been measured of stops, in words."""

from typing import TYPE_CHECKING

from wattlease.cli.terminal import table
from wattlease.cli.wording import power

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.views import StopView


def stop_summary(stops: "list[StopView]") -> str | None:
    if not stops:
        return None
    measured, jobs = sum(x.jobs_measured for x in stops), sum(x.jobs for x in stops)
    text = f"{measured} of {jobs} jobs measured"
    if unknown := [x.workload for x in stops if x.held_back_mw]:
        held_mw = sum(x.held_back_mw for x in stops)
        text += f"; offers hold back {power(held_mw)} until {', '.join(unknown)} can be"
    return text


def stop_table(stops: "list[StopView]") -> "RenderableType":
    rows = [(x.workload, x.pause, f"{x.jobs_measured} of {x.jobs}", _gives(x)) for x in stops]
    return table(("WORKLOAD", "PAUSE", "MEASURED", "WHAT A STOP GIVES"), rows)


def _gives(stop: "StopView") -> str:
    if stop.lag_s is None or stop.left is None:
        held = f"{power(stop.held_back_mw)} is held back" if stop.held_back_mw else "taken as rated"
        return f"not yet measured: {held}"
    if stop.giving_nothing == stop.samples:
        return "nothing, so it is only capped"
    faults = [
        f"{stop.lag_s:.2f} s late" * bool(stop.lag_s),
        f"leaves {stop.left:.1%} of its draw above idle" * bool(stop.left),
        f"nothing in {stop.giving_nothing} of {stop.samples} samples" * bool(stop.giving_nothing),
    ]
    return "; ".join(filter(None, faults)) or "as rated"
