"""The table that says where the rest of a baseline goes, which an offer cannot drop."""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Struct


class OfferLimit(Struct):
    """A part of the baseline that is not on offer."""

    cause: str
    """A fixed word, for programs."""
    mw: float
    """It is under 0 for `parked`, `to_come` and `beyond_baseline`, which offset the other parts."""
    what: str
    remedy: str
    """What would free it."""


class Hindrance(NamedTuple):
    """One kind of `OfferLimit`."""

    cause: str
    what: str
    remedy: str


Hindered = tuple[Hindrance, float]
"""With the watts that it keeps out of an offer."""

SLACK = Hindrance(
    "slack", "slack, since load moves before an offer is taken", "smooth the jobs that swing most"
)
ENDED = Hindrance(
    "ended", "load that has ended since the baseline was taken", "wait for a new baseline"
)
BEYOND_BASELINE = Hindrance(
    "beyond_baseline",
    "by which the parts above exceed the baseline",
    "free this much before any drop is firm",
)


def ranked(parts: Iterable[Hindered], baseline_w: float) -> list[OfferLimit]:
    """The largest first. With the firm drop, which is never under 0, they make up the baseline."""
    totals_w: dict[Hindrance, float] = {}
    for its, part_w in parts:
        totals_w[its] = totals_w.get(its, 0.0) + float(part_w)
    rows = sorted(totals_w.items(), key=lambda row: -row[1])
    rows.append((BEYOND_BASELINE, min(baseline_w - sum(totals_w.values()), 0.0)))
    return [OfferLimit(its.cause, w / 1e6, its.what, its.remedy) for its, w in rows if abs(w) >= 1]


def closed(why: str, baseline_w: float) -> Hindered:
    """For an offer that is 0 whatever the servers could give."""
    return Hindrance("closed", why, "see to that, or wait until it has passed"), baseline_w
