"""Keeps our reservations in Slurm equal to the spans in which starts are held.

A reservation stops jobs that are submitted later as well, lets by any job that ends before it, and
ends by itself. So with the adapter dead, jobs are held for each booked event and no longer.
"""

import secrets
from collections.abc import Collection, Iterable, Set
from typing import NamedTuple

from wattlease.adapters.common.ports import HoldSpan, LogPort
from wattlease.adapters.slurm.ports import OUR_PREFIX, Slurm, SlurmReservation

PLACE_PREFIX = f"{OUR_PREFIX}place-"
STAIR_PREFIX = f"{OUR_PREFIX}stair-"
LINGER_S = 120.0
"""How long a reservation outlasts its reason if nobody lifts it."""
EARLY_S = 10.0
"""It starts this early, and is left alone if it is off by less, as clocks and answers jitter."""
REFUGE_S = 60.0
"""A job can be moved only into a reservation that is in force, and a pass may be this old."""
MAX_HOLDS = 24
"""Slurm tests every waiting job against every reservation."""


class NodeHold(NamedTuple):
    """Nodes on which nothing may start by itself, if it could be running in the span."""

    nodes: frozenset[str]
    span: HoldSpan


def is_hold(reservation: SlurmReservation) -> bool:
    return reservation.ours and not (is_place(reservation) or is_stair(reservation))


def is_place(reservation: SlurmReservation) -> bool:
    return reservation.name.startswith(PLACE_PREFIX)


def is_stair(reservation: SlurmReservation) -> bool:
    return reservation.name.startswith(STAIR_PREFIX)


def make_refuge(slurm: Slurm, nodes: Collection[str], now: float) -> str:
    """A brief reservation for a running job that must be in one. Its end kills no job."""
    name = f"{PLACE_PREFIX}{secrets.token_hex(4)}"
    slurm.reserve(name, nodes, int(now), now + REFUGE_S)
    return name


def bounded(spans: Iterable[HoldSpan]) -> list[HoldSpan]:
    """At most `MAX_HOLDS` that cover them all.

    The last stands for all the far ones. A job that reaches it has crossed the others anyway.
    """
    merged: list[HoldSpan] = []
    for span in sorted(spans):
        if merged and (len(merged) == MAX_HOLDS or span.since <= merged[-1].until + LINGER_S):
            merged[-1] = HoldSpan(merged[-1].since, max(merged[-1].until, span.until))
        else:
            merged.append(span)
    return merged


class Reserver:
    def __init__(self, slurm: Slurm, log: LogPort, prefix: str) -> None:
        self._slurm = slurm
        self._log = log
        self._prefix = prefix

    def keep(
        self,
        claims: list[NodeHold],
        made: list[SlurmReservation],
        now: float,
        opened: Set[str] = frozenset(),
    ) -> list[SlurmReservation]:
        """A reservation for each claim, and no other. New ones come before old ones go.

        They leave out the nodes that are `opened`.
        """
        spare = [reservation for reservation in made if reservation.ends_at > now]
        kept = []
        for claim in claims:
            found = next((each for each in spare if _begins(each, claim, now)), None)
            claim = claim._replace(nodes=claim.nodes - opened)
            if not claim.nodes:
                continue
            if found is not None:
                spare.remove(found)
            kept.append(self._mend(found, claim) if found else self._make(claim, now))
        for reservation in spare:
            self._slurm.lift(reservation)
            self._log("reservation_lifted", name=reservation.name)
        return kept

    def _make(self, claim: NodeHold, now: float) -> SlurmReservation:
        name = f"{self._prefix}{secrets.token_hex(4)}"
        starts_at = int(max(claim.span.since - EARLY_S, now))
        ends_at = claim.span.until + LINGER_S
        self._slurm.reserve(name, claim.nodes, starts_at, ends_at)
        self._log("reserved", name=name, nodes=len(claim.nodes), in_s=round(starts_at - now))
        return SlurmReservation(name, claim.nodes, starts_at, ends_at)

    def _mend(self, reservation: SlurmReservation, claim: NodeHold) -> SlurmReservation:
        if reservation.nodes != claim.nodes:
            self._slurm.set_nodes(reservation, claim.nodes)
        ends_at = claim.span.until + LINGER_S
        if abs(ends_at - reservation.ends_at) > LINGER_S / 2:
            self._slurm.move_end(reservation, ends_at)
        return reservation


def _begins(reservation: SlurmReservation, claim: NodeHold, now: float) -> bool:
    early_s = max(claim.span.since, now) - max(reservation.starts_at, now)
    return 0 <= early_s <= 2 * EARLY_S and reservation.nodes <= claim.nodes
