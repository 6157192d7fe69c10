"""Sharing out a drop among overlapping events and firings, so that each watt-hour is claimed once.

They claim in three turns. In each, a scope goes before those that it lies in.

1. What adds up: each programme its deepest drop, and each firing its own.
2. Each event the rest of what it owed, in order of acceptance.
3. What is left goes to the last accepted that can have given it.
"""

from collections import defaultdict
from math import inf
from typing import NamedTuple

import numpy as np

from wattlease.ledger.arithmetic import Floats
from wattlease.ledger.programmes import FIRINGS


class DropClaim(NamedTuple):
    """An event whose window is open, at one moment. Powers are in any one unit."""

    scope: str | None
    """A feed or a hall, or None for the site."""
    drop: float
    """How far its scope is under what it drew with nothing held down."""
    owed: float
    """The drop that its own buyer is owed."""
    programme: str | None = None
    """None for a limit, which adds to nothing."""
    most: float = inf
    """For a firing: how far power is under the level from which its own share counts."""
    within: tuple[str, ...] = ()

    @property
    def around(self) -> tuple[str | None, ...]:
        """The scopes that its own lies in."""
        return () if self.scope is None else (*self.within, None)


class Claimant(NamedTuple):
    """An event at a run of moments."""

    scope: str | None
    drop: Floats
    owed_drop: Floats
    """NaN outside its window."""
    within: tuple[str, ...] = ()


def shared(claimants: list[Claimant]) -> list[Floats]:
    """For each, in order of acceptance: the part of its drop that the others claim."""
    shares = [np.zeros(len(each.drop)) for each in claimants]
    for moment in range(len(claimants[0].drop) if claimants else 0):
        present = {
            n: DropClaim(each.scope, each.drop[moment], each.owed_drop[moment], within=each.within)
            for n, each in enumerate(claimants)
            if np.isfinite(each.owed_drop[moment])
        }
        for n, credit in zip(present, credited([*present.values()]), strict=True):
            shares[n][moment] = max(present[n].drop - credit, 0.0)
    return shares


def credited(claims: list[DropClaim]) -> list[float]:
    """What each has delivered. `claims` is in order of acceptance."""
    book = _Book(claims)
    order = sorted(range(len(claims)), key=lambda n: -len(claims[n].around))
    added = _adding_up(claims)
    for n in order:
        book.credit(n, up_to=added.get(n, 0.0))
    for n in order:
        book.credit(n, up_to=claims[n].owed)
    claimed = {each.scope for each in claims}
    for n in reversed([n for n in order if claimed.isdisjoint(claims[n].around)]):
        book.credit(n, up_to=inf)
    return book.credits


def _adding_up(claims: list[DropClaim]) -> dict[int, float]:
    """By index: what each drop adds to the total that is sold. Empty with only one programme."""
    sold = [n for n, each in enumerate(claims) if each.programme is not None]
    programmes = {claims[n].programme for n in sold}
    if len(programmes) < 2 and FIRINGS not in programmes:
        return {}
    added, so_far = {}, defaultdict[tuple[str | None, str | None], float](float)
    for n in sorted(sold, key=lambda n: (-len(claims[n].around), -claims[n].owed)):
        own, _, owed, programme, *_ = claims[n]
        added[n] = owed if programme == FIRINGS else max(owed - so_far[programme, own], 0.0)
        for scope in (own, *claims[n].around):
            so_far[programme, scope] += added[n]
    return added


class _Book:
    """Two events of one scope may count from different loads. Those that count from any one load,
    or from less, together get no more than power is under that load."""

    def __init__(self, claims: list[DropClaim]) -> None:
        self._claims = claims
        self.credits = [0.0] * len(claims)
        self._drops = np.array([each.drop for each in claims], float)
        self._left = self._drops.copy()
        scopes = np.array([each.scope for each in claims], object)
        self._in = {scope: scopes == scope for scope in set(scopes)}
        self._has_claimed = np.zeros(len(claims), bool)
        """By claim: something in its scope has been credited."""

    def credit(self, n: int, up_to: float) -> None:
        """A hall's drop is part of the site's. It takes nothing that the site has been given."""
        claim = self._claims[n]
        if (wanted := min(up_to, claim.most) - self.credits[n]) <= 0 or self._left[n] <= 0:
            return
        rivals = self._in[claim.scope] & (self._drops >= claim.drop)
        outer = np.any([self._in[x] for x in claim.around if x in self._in], axis=0)
        left = float(self._left[rivals | (outer & self._has_claimed)].min())
        if (more := min(wanted, left)) > 0:
            self._left[rivals | outer] -= more
            self.credits[n] += more
            self._has_claimed |= self._in[claim.scope]
