"""How soon some servers confirmed their orders, as counts that can be added to others'."""

from collections.abc import Iterable, Sequence
from math import ceil, inf, log
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from wattlease.control.arrays import Floats, Ints
from wattlease.model.timeline import Confirmations, LateServer, Wait

NAMED = 5
SHORTEST_S, LONGEST_S = 1e-4, 1000.0
LEAST_LATE_S = 0.05
"""No server is late before this. A relay may hold a confirmation for most of it."""
FEW = 1 / 3
"""An even trickle of confirmations has half of them in the second half of the wait, or more. So
fewer than this are stragglers, and a relay with more has been slow throughout."""
PROMPT = 0.1
"""Relays are blamed only if no more than this share of the other relays' servers were late."""


class Scale(NamedTuple):
    """Buckets of time, each so many times as long as the one before."""

    growth: float

    @property
    def size(self) -> int:
        return ceil(log(LONGEST_S / SHORTEST_S, self.growth)) + 1

    def buckets(self, times_s: Floats) -> Ints:
        steps = np.log(np.clip(times_s, SHORTEST_S, LONGEST_S) / SHORTEST_S) / log(self.growth)
        return np.ceil(steps).astype(np.intp)

    def end_s(self, bucket: int) -> float:
        return SHORTEST_S * self.growth**bucket


FINE, COARSE = Scale(1.02), Scale(1.25)


class ServerTally(Struct, frozen=True):
    """Its times count from the event's first orders, wherever those went."""

    heard: list[int]
    """On the `FINE` scale: when relays heard the servers confirm."""
    latest_s: float
    took: dict[str, list[int]]
    """By relay, on the `COARSE` scale: from each server's order until its planner knew."""
    unanswered: int
    last: list[LateServer]


class Holdup(NamedTuple):
    cause: Wait
    late: int = 0
    relays: tuple[str, ...] = ()


def slowest(servers: Iterable[LateServer]) -> list[LateServer]:
    return sorted(servers, key=lambda x: (-inf if x.took_s is None else -x.took_s, x.name))[:NAMED]


def merged(tallies: Sequence[ServerTally]) -> ServerTally:
    """Of tallies that have no server in common."""
    relays = dict.fromkeys(relay for each in tallies for relay in each.took)
    return ServerTally(
        _summed(each.heard for each in tallies),
        max(each.latest_s for each in tallies),
        {relay: _summed(x.took[relay] for x in tallies if relay in x.took) for relay in relays},
        sum(each.unanswered for each in tallies),
        slowest(server for each in tallies for server in each.last),
    )


def _summed(counts: Iterable[list[int]]) -> list[int]:
    return np.sum(list(counts), axis=0).tolist()


def confirmations(
    tally: ServerTally, ordered_s: float, held: Holdup | None = None
) -> Confirmations:
    """`ordered_s` is the time of the first orders on the event's timeline."""
    so_far = np.cumsum(tally.heard)
    count = int(so_far[-1]) + tally.unanswered

    def when_s(share: float) -> float | None:
        if (bucket := int(np.searchsorted(so_far, ceil(share * count)))) == len(so_far):
            return None
        return round(ordered_s + min(FINE.end_s(bucket), tally.latest_s), 6)

    late, relays = (held.late, held.relays) if held else (0, ())
    times_s = when_s(0.5), when_s(0.9), when_s(1.0)
    return Confirmations(count, tally.unanswered, *times_s, tuple(tally.last), late, relays)


def holdup(tally: ServerTally, waited_s: float) -> Holdup:
    """Why an answer waited this long after its first orders, if the leader had time to spare.

    A server is late if it took over half of the wait. One that never confirms is not its relay's
    fault, since its second relay has tried too.
    """
    if waited_s < 2 * LEAST_LATE_S:
        return Holdup("servers")
    took = np.array(list(tally.took.values()), np.int64).reshape(-1, COARSE.size)
    first_late = int(COARSE.buckets(np.array(waited_s / 2)))
    answered, late = took.sum(axis=1), took[:, first_late:].sum(axis=1)
    slow = (late > FEW * answered) & (late > 1)
    others_were_prompt = late[~slow].sum() < PROMPT * answered[~slow].sum()
    if others_were_prompt and late[slow].sum() > tally.unanswered:
        names = [name for name, is_slow in zip(tally.took, slow, strict=True) if is_slow]
        return Holdup("relays", int(late[slow].sum()), tuple(names))
    if late.sum() > FEW * answered.sum():
        return Holdup("servers")
    stragglers = int(late.sum()) + tally.unanswered
    return Holdup("stragglers", stragglers) if stragglers else Holdup("rounds")
