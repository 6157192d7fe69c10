"""The energy that events owe in one interval, when they may overlap and have several buyers."""

from collections import defaultdict
from collections.abc import Sequence
from fnmatch import fnmatchcase
from itertools import pairwise
from typing import NamedTuple

from wattlease.config.contract_file import Contract
from wattlease.model.chronicle import AskedPart, StatedTerms
from wattlease.model.names import composed
from wattlease.model.tree import ScopeDrop, drops_added_up


class Obligation(NamedTuple):
    """A part of an event's window, in Unix time."""

    since_s: float
    until_s: float
    part: AskedPart
    event: StatedTerms
    is_ours: bool
    """This contract pays for it."""


class OwedEnergy(NamedTuple):
    ours_mwh: float
    """To this contract, whatever others are owed."""
    all_mwh: float
    """The least that meets every contract. One fall can meet both a limit and another's drop."""
    our_share: float
    """Of what is delivered, the part that this contract pays for."""


def covers_reserve(contract: Contract, name: str) -> bool:
    if contract.reserves is None:
        return contract.programme is None
    return is_among(name, contract.reserves)


def is_among(name: str, patterns: Sequence[str]) -> bool:
    name = composed(name)
    return any(name == each or fnmatchcase(name, each) for each in map(composed, patterns))


def covers(contract: Contract, event: StatedTerms) -> bool:
    if event.reserve:
        return covers_reserve(contract, event.reserve)
    return composed(event.programme or "") == composed(contract.programme or "")


def obligations(events: Sequence[StatedTerms], contract: Contract) -> list[Obligation]:
    return [
        Obligation(x.since.timestamp(), x.until.timestamp(), x, event, covers(contract, event))
        for event in events
        for x in event.parts
    ]


def owed_energy(
    asked: Sequence[Obligation], since_s: float, until_s: float, baseline_mw: float
) -> OwedEnergy:
    changes_s = (at_s for each in asked for at_s in (each.since_s, each.until_s))
    edges_s = sorted({since_s, until_s, *(x for x in changes_s if since_s < x < until_s)})
    ours_mwh = all_mwh = shared_mwh = 0.0
    for start_s, end_s in pairwise(edges_s):
        in_force = [each for each in asked if each.since_s <= start_s < each.until_s]
        owed_mwh = _drop_mw(in_force, baseline_mw) * (end_s - start_s) / 3600
        all_mwh += owed_mwh
        shared_mwh += owed_mwh * _our_share(in_force, baseline_mw)
        ours = [each for each in in_force if each.is_ours]
        ours_mwh += _drop_mw(ours, baseline_mw) * (end_s - start_s) / 3600
    return OwedEnergy(ours_mwh, all_mwh, shared_mwh / all_mwh if all_mwh else 1.0)


def _our_share(in_force: Sequence[Obligation], baseline_mw: float) -> float:
    """One fall can meet both a limit and another buyer's drop. They then share it.

    Each programme and each reserve counts for what it would be owed alone. So the shares add up
    to one, however they are divided among contracts.
    """
    by_buyer = defaultdict[tuple[str | None, str | None], list[Obligation]](list)
    for each in in_force:
        event = each.event
        by_buyer[event.reserve, None if event.reserve else event.programme].append(each)
    claims = [(_drop_mw(asked, baseline_mw), asked[0].is_ours) for asked in by_buyer.values()]
    ours_mw = sum(mw for mw, is_ours in claims if is_ours)
    return ours_mw and ours_mw / sum(mw for mw, _ in claims)


def _drop_mw(in_force: Sequence[Obligation], baseline_mw: float) -> float:
    """The least fall that meets them all. Programmes, halls and firings add up."""
    fired_mw = limited_mw = 0.0
    programmes = defaultdict[str | None, list[ScopeDrop]](list)
    for each in in_force:
        event, drop_mw = each.event, each.part.drop_mw or 0.0
        if each.part.limit_mw is not None:
            limited_mw = max(limited_mw, baseline_mw - each.part.limit_mw)
        elif event.reserve:
            fired_mw += drop_mw
        else:
            programmes[event.programme].append((event.scope or event.hall, event.within, drop_mw))
    dropped_mw = sum(map(drops_added_up, programmes.values()))
    return max(limited_mw, dropped_mw) + fired_mw
