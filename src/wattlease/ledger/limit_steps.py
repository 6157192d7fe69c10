"""What a standing limit owes over time, as a staircase.

At any moment it owes the highest limit that has been the latest at some time in the last deadline.
So a higher limit applies at once, and a lower one when it is due. With a deadline of 4 s, limits
of 30, 20 and 25 MW sent at 0, 10 and 12 s owe 30 MW from 4 s, and 25 MW from 14 s.

Times are Unix times. An infinite limit is no limit.
"""

from collections.abc import Callable
from math import inf

from msgspec import Struct
from msgspec.structs import replace

MOST_TO_COME = 32
MOST_PAST = 200
"""Past steps are kept only until their seconds are judged, which takes about ten seconds."""


class OwedStep(Struct, frozen=True, array_like=True, gc=False):
    """From `since_s` until the next step, this limit is owed."""

    since_s: float
    limit_w: float
    aim_s: float
    """From when the governor tries to hold it. That is earlier than `since_s` for a limit that
    arrived late, and for one that eases a limit that was already being held."""
    serial: int
    """Of the limit that began it. A step keeps its serial when it is eased."""


def split(steps: list[OwedStep], at_s: float) -> tuple[list[OwedStep], list[OwedStep]]:
    """Those that have begun by then, and those still to come."""
    begun = sum(step.since_s <= at_s for step in steps)
    return steps[:begun], steps[begun:]


def with_limit(steps: list[OwedStep], new: OwedStep, at_s: float) -> list[OwedStep]:
    """The staircase once a limit is taken at `at_s`. Steps to come always lead downward."""
    past, to_come = split(steps, at_s)
    owed_w = past[-1].limit_w if past else inf
    if new.limit_w >= owed_w:
        if new.limit_w > owed_w:
            past.append(replace(past[-1], since_s=at_s, limit_w=new.limit_w))
        return _shortened(past, MOST_PAST, max)
    higher = [x for x in to_come if x.limit_w > new.limit_w and x.since_s < new.since_s]
    lower = [x for x in to_come if x.limit_w <= new.limit_w and x.since_s < new.since_s]
    last = replace(lower[0], limit_w=new.limit_w) if lower else new
    return [*_shortened(past, MOST_PAST, max), *_shortened([*higher, last], MOST_TO_COME, min)]


def owed_between(
    steps: list[OwedStep], since_s: float, until_s: float
) -> list[tuple[float, float]]:
    """Each limit that is owed at some time in a span, and for how long."""
    edges_s = [-inf, *(step.since_s for step in steps), inf]
    limits_w = [inf, *(step.limit_w for step in steps)]
    return [
        (limit_w, length_s)
        for limit_w, from_s, to_s in zip(limits_w, edges_s, edges_s[1:], strict=False)
        if (length_s := min(to_s, until_s) - max(from_s, since_s)) > 0
    ]


def _shortened(
    steps: list[OwedStep], most: int, choose: Callable[[float, float], float]
) -> list[OwedStep]:
    """However fast limits come, the list is bounded: the two closest steps become one."""
    while len(steps) > most:
        at = min(range(len(steps) - 1), key=lambda n: steps[n + 1].since_s - steps[n].since_s)
        first, second = steps[at : at + 2]
        steps[at : at + 2] = [replace(first, limit_w=choose(first.limit_w, second.limit_w))]
    return steps
