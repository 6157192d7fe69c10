"""The book that shares each moment's drop, on generated mixes of commitments."""

from collections import defaultdict
from random import Random

import pytest

from wattlease.ledger.overlaps import DropClaim, credited
from wattlease.ledger.programmes import FIRINGS

HALLS, ROUNDING = ("0", "1"), 1e-9


def owed_together(drops):
    """By programme: its deepest drop of the site, or the sum of its halls' if that is more."""
    deepest = defaultdict(lambda: defaultdict(float))
    for hall, owed, programme in drops:
        deepest[programme][hall] = max(deepest[programme][hall], owed)
    return {name: max(x[None], sum(x[hall] for hall in HALLS)) for name, x in deepest.items()}


def mix(rng, given):
    """Claims on a site that gives this share of all that it has sold, and the site's drop."""
    asked = [
        (rng.choice((None, None, *HALLS)), rng.uniform(1, 10), rng.choice((None, "", "a", "b")))
        for _ in range(rng.randint(1, 6))
    ]
    asked.append((None, rng.uniform(1, 10), "a"))

    def needed(hall):
        own = [each for each in asked if hall is None or each[0] == hall]
        sold = owed_together(each for each in own if each[2] is not None)
        return max([sum(sold.values()), *(owed for _, owed, _ in own)])

    drops = {hall: needed(hall) * given for hall in HALLS}
    beneath = max(needed(None), sum(map(needed, HALLS)))
    fired = [rng.uniform(1, 10) for _ in range(rng.randint(0, 2))]
    drops[None] = (beneath + sum(fired)) * given
    claims = [DropClaim(hall, drops[hall], owed, programme) for hall, owed, programme in asked]
    for owed in fired:
        claims.append(DropClaim(None, drops[None], owed, FIRINGS, drops[None] - beneath))
        beneath += owed
    rng.shuffle(claims)
    return claims, drops[None]


def test_the_credits_add_up_to_the_sites_drop_and_none_is_negative():
    for rng in map(Random, range(2000)):
        claims, drop = mix(rng, given=rng.uniform(0, 1.3))
        credits = credited(claims)
        assert min(credits) >= 0
        assert sum(credits) == pytest.approx(drop), claims


def test_where_all_is_given_each_programme_and_each_firing_has_what_it_was_owed():
    for rng in map(Random, range(2000)):
        claims, _ = mix(rng, given=rng.uniform(1, 1.1))
        got = defaultdict(float)
        for claim, credit in zip(claims, credited(claims), strict=True):
            got[claim.programme] += credit
            assert claim.programme != FIRINGS or credit >= claim.owed - ROUNDING, claims
        sold = [
            (x.scope, x.owed, x.programme) for x in claims if x.programme not in (None, FIRINGS)
        ]
        # With one buyer of drops, a limit that was accepted first claims first.
        limits = got[None] * (len(got.keys() - {None}) == 1)
        for programme, owed in owed_together(sold).items():
            assert got[programme] + limits >= owed - ROUNDING, claims


def test_no_event_gets_more_than_power_is_under_its_own_baseline():
    assert credited([DropClaim(None, 50, 5, "a"), DropClaim(None, 30, 10, "b")]) == [20, 30]
