"""Divides a server's cap among its chips."""

from collections.abc import Sequence

from msgspec import Struct


class ChipDemand(Struct, frozen=True):
    lowest_w: float
    wanted_w: float
    highest_w: float


def split(budget_w: float, claims: Sequence[ChipDemand]) -> list[float]:
    """Limits that add up to no more than the budget, unless the lowest ones already exceed it.

    Watts go first to what each chip wants, so that a GPU is not held back for the sake of an
    idle CPU, and then to room above that. In each round all rise by the same share of their gap.
    """
    limits_w = [claim.lowest_w for claim in claims]
    wanted_w = [min(max(claim.wanted_w, claim.lowest_w), claim.highest_w) for claim in claims]
    for goals_w in (wanted_w, [claim.highest_w for claim in claims]):
        spare_w, gap_w = budget_w - sum(limits_w), sum(goals_w) - sum(limits_w)
        if spare_w > 0 and gap_w > 0:
            share = min(1.0, spare_w / gap_w)
            limits_w = [
                limit_w + share * (goal_w - limit_w)
                for limit_w, goal_w in zip(limits_w, goals_w, strict=True)
            ]
    return limits_w
