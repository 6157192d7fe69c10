"""The tree of scopes, and groups of servers."""

from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import site
from wattlease.control.groups import Groups
from wattlease.control.scopes import WHOLE_SITE, Scopes
from wattlease.model.api import ProblemError
from wattlease.model.tree import Scope, Where, drops_added_up
from wattlease_lab.scenario.genesis import Genesis

PLAIN = Genesis(site(12, layout={"halls": 2, "rack_size": 2})).site
TREE = Scopes(PLAIN)
WIRING = (
    Scope("a", "feed"),
    Scope("b", "feed"),
    Scope("0", "hall", ("a",)),
    Scope("row", "row", ("1", "b")),
    Scope("1-gpu-0", "rack", ("a", "row"), hall="1"),
    Scope("1-gpu-1", "rack", ("row",), hall="1"),
)
"""Servers 0 to 7 are on feed a, and 6 to 9 on feed b and in the row. 10 and 11 are on neither."""
WIRED = Scopes(replace(PLAIN, scopes=WIRING))
A, B, ROW = (WIRED.named(scope=name) for name in ("a", "b", "row"))
EVERY = range(WHOLE_SITE, WIRED.named("1", "1-gpu-2") + 1)


def test_a_rack_lies_in_its_hall_and_that_in_the_site():
    rack = TREE.named("1", "1-gpu-2")
    path = rack, 1, WHOLE_SITE
    assert [x for x in range(WHOLE_SITE, rack + 1) if TREE.lies_in(rack, x)] == [WHOLE_SITE, 1]
    assert [*map(TREE.names, path)] == [Where("1", "1-gpu-2"), Where("1"), Where()]
    assert [TREE.total(np.arange(12.0), scope) for scope in path] == [21, 51, 66]


def test_a_rack_on_two_feeds_counts_in_full_on_both_and_once_on_the_site():
    assert WIRED.by_scope(np.ones(12)).tolist() == [6, 6, 8, 4, 12]
    assert np.flatnonzero(WIRED.within(A) & WIRED.within(B)).tolist() == [6, 7]
    assert WIRED.position(0).within == ("a",) and WIRED.position(B).within == ("1",)
    assert WIRED.position(A).meets == ("0", "1", "b") and not WIRED.position(ROW).is_sold


def test_every_relation_between_scopes_is_that_of_their_servers():
    values = np.arange(12.0) ** 2
    totals = [values[WIRED.within(scope)].sum() for scope in WIRED.recorded]
    assert WIRED.by_scope(values).tolist() == totals
    for one, other in product(EVERY, EVERY):
        its, theirs = WIRED.within(one), WIRED.within(other)
        assert WIRED.named(*WIRED.names(one)) == one
        assert WIRED.halls_of([one]) == set(WIRED.hall[its])
        assert WIRED.meet(one, other) == (its & theirs).any()
        assert WIRED.nest(one, other) == ((its <= theirs).all() or (theirs <= its).all())
        if (its == theirs).all():
            assert WIRED.lies_in(one, other) + WIRED.lies_in(other, one) == (one != other)
        else:
            assert WIRED.lies_in(one, other) == (its <= theirs).all()


@pytest.mark.parametrize(
    ("scopes", "nested"),
    [((ROW, 1, WHOLE_SITE), True), ((0, A), True), ((A, B), False), ((1, B), False)],
)
def test_zones_say_which_scopes_each_server_lies_in(scopes, nested):
    zones = WIRED.zones(scopes)
    assert zones.nested == nested
    assert ([WIRED.within(scope) for scope in scopes] == zones.lies_in[zones.zone].T).all()


def test_a_drop_counts_once_toward_each_scope_around_it():
    in_a = [("0", ("a",), 3.0), ("1", ("a",), 4.0)]
    assert drops_added_up([*in_a, ("a", (), 5.0)]) == 7
    assert drops_added_up([*in_a, ("a", (), 9.0), ("b", (), 2.0), (None, (), 10.0)]) == 11
    assert drops_added_up([*in_a, ("a", (), 9.0), (None, (), 10.0)]) == 10


@pytest.mark.parametrize(
    ("hall", "rack", "words"),
    [("9", None, "no hall '9'"), ("0", "1-gpu-2", "has no rack"), (None, "1-gpu-2", "which hall")],
)
def test_a_place_that_the_site_lacks_is_named_in_the_refusal(hall, rack, words):
    with pytest.raises(ProblemError, match=words):
        TREE.named(hall, rack)


def test_figures_go_between_groups_and_servers_and_skip_the_servers_that_are_in_none():
    groups = Groups(np.array([3, -1, 2, 3, 3]))
    assert groups.size.tolist() == [1, 3]
    assert groups.sum(np.arange(5.0)).tolist() == [2, 7]
    assert groups.spread(np.array([10.0, 20.0]), empty=-1).tolist() == [20, -1, 10, 20, 20]


@pytest.mark.parametrize("scattered", [0, 40, 5000])
def test_a_large_sites_sums_are_right_however_its_gangs_are_scattered(scattered):
    rng, head = np.random.default_rng(scattered), np.arange(6000)
    head[:4000] -= head[:4000] % 80
    head[5900:] = -1
    strays = rng.permutation(np.flatnonzero(head != np.arange(6000)))[:scattered]
    head[strays] = rng.permutation(head[strays])
    groups, values = Groups(head), rng.random(6000, np.float32)
    assert groups.sum(values) == pytest.approx([values[head == x].sum() for x in groups.heads])
    assert groups.sum(values > 0.5).tolist() == groups.tally(values > 0.5).tolist()


def test_a_group_whose_head_is_taken_keeps_its_other_servers():
    groups = Groups(np.array([0, 0, 0, -1, 5, 5, -1]))
    overlapping = groups.regrouped(np.array([3, 6, 0, 3]), np.array([0, 0, 1, 1]))
    assert overlapping.head.tolist() == [0, 1, 1, 0, 5, 5, 6]


def test_a_head_outside_its_own_group_is_refused():
    with pytest.raises(ValueError, match="server 2"):
        Groups(np.array([3, 1, 0, 3]))
