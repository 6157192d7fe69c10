"""The quick forms of numpy's functions give the same bits, at the sizes where they take over."""

import numpy as np
import pytest

from wattlease.control.arrays import NEVER, SHORT, excess, ranked, select
from wattlease.control.fleet.allocations import Gangs
from wattlease.control.recall import Recall

SHARES = 0.0, 0.01, 0.5, 0.99, 1.0


@pytest.mark.parametrize("share", SHARES)
def test_select_is_where(share):
    rng = np.random.default_rng(1)
    mask, single = rng.random(2 * SHORT) < share, rng.normal(size=2 * SHORT).astype(np.float32)
    odd = rng.choice([NEVER, -NEVER, np.nan, 0.1], 2 * SHORT)
    for yes in (single, odd, 0.3):
        for no in (single[::-1], -odd, NEVER):
            chosen, expected = select(mask, yes, no), np.where(mask, yes, no)
            assert (chosen.dtype, chosen.tobytes()) == (expected.dtype, expected.tobytes())
            assert not np.shares_memory(chosen, single)


def test_ranked_is_a_stable_argsort():
    values = np.random.default_rng(1).choice(
        [-NEVER, -2.5, -1e-9, -0.0, 0, 1, 7e6, NEVER], 2 * SHORT
    )
    assert ranked(values).tolist() == np.argsort(values, kind="stable").tolist()


def test_excess_is_the_positive_part():
    values = np.random.default_rng(1).normal(size=2 * SHORT).astype(np.float32)
    assert excess(values).tobytes() == np.maximum(values, 0).tobytes()


@pytest.mark.parametrize("share", SHARES)
def test_jobs_are_summed_wherever_their_servers_lie(share):
    rng = np.random.default_rng(1)
    job = rng.zipf(1.3, 2 * SHORT) % 900
    _, first, inverse = np.unique(job, return_index=True, return_inverse=True)
    gangs = Gangs(np.where(job == 2, -1, first[inverse]))
    mask, values = rng.random(len(job)) < share, rng.random(len(job), np.float32)
    members = [job == job[head] for head in gangs.heads]
    assert gangs.tally(mask).tolist() == [mask[each].sum() for each in members]
    assert gangs.sum(values * mask) == pytest.approx(
        [values[x & mask].sum() for x in members], 1e-5
    )


def test_an_answer_is_recalled_until_its_array_is_changed_in_place():
    recall, asked, values = Recall(), [], np.ones(3)

    def total(these):
        asked.append(these.sum())
        return asked[-1]

    assert (recall(total, values), recall(total, values.copy())) == (3, 3)
    values[1] = 5
    assert (recall(total, values), recall(total, np.ones(3)), asked) == (7, 3, [3, 7])
