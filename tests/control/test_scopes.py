"""The tree of scopes, and groups of servers."""

import numpy as np
import pytest

from tests.lab.backends.simulated.sites import site
from wattlease.control.groups import Groups
from wattlease.control.scopes import WHOLE_SITE, Scopes
from wattlease.model.api import ProblemError
from wattlease_lab.scenario.genesis import Genesis

TREE = Scopes(Genesis(site(12, layout={"halls": 2, "rack_size": 2})).site)


def test_a_rack_lies_in_its_hall_and_that_in_the_site():
    rack = TREE.named("1", "1-gpu-2")
    assert TREE.path(rack) == (rack, 1, WHOLE_SITE)
    assert [*map(TREE.names, TREE.path(rack))] == [("1", "1-gpu-2"), ("1", None), (None, None)]
    assert [TREE.total(np.arange(12.0), scope) for scope in TREE.path(rack)] == [21, 51, 66]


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
