"""A fall that is learnt of late is no dip, so it makes no room for a rise."""

import numpy as np

from wattlease.control.ramp.hindsight import Hindsight


def look(hindsight, now, second_w, heard=None, metered=True):
    """One server always draws 1,000 W. The other is silent if it was last `heard` earlier."""
    counted_w, silent = np.array([1000.0, second_w]), np.array([False, heard is not None])
    read = np.array([True, metered and heard is None])
    hindsight.revise(now, counted_w, silent, read, np.array([now, now if heard is None else heard]))
    hindsight.record(now, counted_w.sum())


def levels_w(hindsight, *times):
    return hindsight.levels_w(np.array(times)).tolist()


def test_a_silent_servers_fall_is_dated_to_when_it_was_last_heard():
    hindsight = Hindsight(3.0)
    look(hindsight, 1.0, 5000)
    look(hindsight, 4.0, 5000, heard=2.0)
    look(hindsight, 5.0, 5000, metered=False)
    look(hindsight, 6.0, 1000)
    assert levels_w(hindsight, 1, 4, 5, 6) == [6000, 2000, 2000, 2000]


def test_a_fall_that_was_read_stays_where_it_happened():
    hindsight = Hindsight(3.0)
    look(hindsight, 1.0, 5000)
    look(hindsight, 2.0, 1000)
    assert levels_w(hindsight, 1, 2) == [6000, 2000]


def test_a_server_that_comes_back_higher_raises_no_past_level():
    hindsight = Hindsight(3.0)
    look(hindsight, 4.0, 1000, heard=2.0)
    look(hindsight, 5.0, 5000)
    assert levels_w(hindsight, 4, 5) == [2000, 6000]


def test_an_inherited_level_loses_at_most_its_unread_part_and_nothing_for_first_guesses():
    hindsight = Hindsight(3.0)
    hindsight.inherit(1.0, 6000, 2500)
    look(hindsight, 2.0, 7000, heard=-np.inf)
    look(hindsight, 3.0, 5000, heard=-np.inf)
    assert levels_w(hindsight, 1, 2) == [6000, 6000]
    look(hindsight, 9.0, 1000)
    assert levels_w(hindsight, 1, 2) == [3500, 2000]
