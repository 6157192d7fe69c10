"""Listing while items come and go."""

from random import Random

import pytest

from wattlease.client.paging import collect
from wattlease.model.views import Page


@pytest.mark.parametrize("most_changed", [0, 10, 400])
@pytest.mark.parametrize("seed", range(5))
def test_what_is_listed_throughout_is_given_once_and_in_order(seed, most_changed):
    rng, listed = Random(seed), list(range(5000))

    def fetch(offset, limit):
        page = Page(listed[offset : offset + limit], len(listed))
        if rng.random() < 0.7:
            del listed[: rng.randint(0, most_changed)]
        else:
            listed[:0] = [-rng.random() for _ in range(rng.randint(0, most_changed))]
        return page

    given = collect(fetch, lambda item: item).items
    stayed = {item for item in listed if isinstance(item, int)}
    assert [item for item in given if item in stayed] == sorted(stayed)


@pytest.mark.parametrize(("total", "count"), [(0, 0), (1, 1), (3, 50), (60, 50), (2500, 1001)])
def test_no_more_are_given_than_were_asked_for(total, count):
    def fetch(offset, limit):
        return Page(list(range(total))[offset : offset + limit], total)

    assert collect(fetch, int, count) == Page(list(range(min(total, count))), total)
