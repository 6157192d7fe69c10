"""What has been measured of throttles, in words."""

from typing import TYPE_CHECKING

from wattlease.cli.terminal import table
from wattlease.cli.wording import power

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.views import ThrottleView


def throttle_summary(throttles: "list[ThrottleView]") -> str | None:
    return "; ".join(f"{x.server_type}: {_gives(x)}" for x in throttles) or None


def throttle_table(throttles: "list[ThrottleView]") -> "RenderableType":
    rows = [(x.server_type, f"{x.servers:,}", _gives(x)) for x in throttles]
    return table(("SERVER TYPE", "BUSY", "ITS THROTTLE"), rows)


def _gives(view: "ThrottleView") -> str:
    if view.without == view.servers:
        found = ["none"]
    elif view.lag_s is None or view.left is None:
        found = ["not yet measured"]
    elif view.left >= 1:
        found = ["gave too little to be used"]
    else:
        found = [
            f"{view.lag_s:.2f} s late" * bool(view.lag_s),
            f"leaves {view.left:.1%} of the draw above idle" * bool(view.left),
            "as rated" * (not (view.lag_s or view.left)),
        ]
    found += [
        f"none on {view.without:,} servers" * (0 < view.without < view.servers),
        f"pulses on {view.pulsing:,} servers" * bool(view.pulsing),
        f"{power(view.held_back_mw)} is held back" * bool(view.held_back_mw),
    ]
    return ", ".join(filter(None, found))
