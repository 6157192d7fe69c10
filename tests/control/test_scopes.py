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
