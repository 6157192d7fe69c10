"""How far a baseline may be from the truth, and when that is too far for a drop to count from it.

A hall or a site then counts the drop from the low end of the range. A fleet, whose doubt is the sum
of its sites', refuses it.
"""

from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import astuple

from wattlease.model.spoken import watts

EXACT = 0.001
"""A doubt of under this share of a baseline is far less than the meters' own error."""
MOST_GUESSED = 0.05
"""The share of a baseline that may stand for seconds which nobody recorded. The fault budget lets
silent servers leave as much in doubt."""


class BaselineDoubt(Struct, frozen=True):
    under_w: float = 0.0
    over_w: float = 0.0
    """With `under_w`: how far the truth may be under the stated baseline, and how far over."""
    explained_w: float = 0.0
    """How large `under_w` can be, as load moves and the fault budget's servers are silent."""
    guessed_w: float = 0.0
    """The part of the baseline that stands for seconds which nobody recorded."""

    def range_w(self, baseline_w: float) -> tuple[float, float] | None:
        """The least and the most that the baseline can truly be. None if all of it was read."""
        if self.under_w + self.over_w <= EXACT * baseline_w:
            return None
        return max(baseline_w - self.under_w, 0.0), baseline_w + self.over_w

    def objection(self, baseline_w: float) -> str | None:
        """Why no drop can count from that figure. One that is too low only makes it deeper."""
        if self.guessed_w > MOST_GUESSED * baseline_w:
            cause = "some of the last 10 s in which nothing held power down are not on record"
            remedy = "ask again, for a later start, once power has been free for 10 s"
        elif self.under_w > self.explained_w:
            cause, remedy = "too many servers are unread", "ask again 10 s after they answer"
        else:
            return None
        least_w, most_w = self.range_w(baseline_w) or (baseline_w, baseline_w)
        return (
            f"{cause}, so the baseline may be anything from {watts(least_w)} to {watts(most_w)}: "
            f"give baseline_mw or a limit, or {remedy}"
        )


def together(doubts: Iterable[BaselineDoubt]) -> BaselineDoubt:
    """The doubt of a sum of baselines."""
    return BaselineDoubt(*map(sum, zip(*map(astuple, doubts), strict=True)))
