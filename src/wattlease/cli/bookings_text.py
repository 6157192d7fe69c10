"""What `wattlease check --backup` shows."""

from typing import TYPE_CHECKING

from wattlease.cli.terminal import stack, styled, table
from wattlease.cli.wording import moment

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.sizing.bookings import BookingsReview

_LOST = "Cancel or ease each that cannot be kept before you upgrade, or lighten the load."
_UNTRIED = (
    "A throttle counts only once it has been seen to work. Run `wattlease doctor` on a server of "
    "each type, and upgrade well before any booking that caps alone cannot keep. If a type has no "
    "GPUs and its jobs will get no CPU quota, as under Slurm with no cgroup plugin or with systemd "
    "before 254, set `probe_by_slices = true` under [jobs], or its throttle may never be tried."
)


def render(review: "BookingsReview") -> "RenderableType":
    bookings = review.bookings
    doubted = [each for each in bookings if each.with_throttles or each.with_caps_alone]
    lost = sum(bool(each.with_throttles) for each in bookings)
    summary = styled(
        f"Bookings at {moment(review.at)}: {len(bookings)}. This release can keep "
        f"{len(bookings) - lost} if throttles work as rated, and {len(bookings) - len(doubted)} "
        "with caps alone."
    )
    if not doubted:
        return summary
    rows = (
        (x.kind, x.id, moment(x.since), x.with_throttles or "kept", x.with_caps_alone or "kept")
        for x in doubted
    )
    headings = "KIND", "ID", "FROM", "IF THROTTLES WORK AS RATED", "WITH CAPS ALONE"
    advice = [_LOST] * bool(lost) + [_UNTRIED] * (len(doubted) > lost)
    return stack(summary, "", table(headings, rows), "", *map(styled, advice))
