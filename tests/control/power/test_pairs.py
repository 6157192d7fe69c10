"""Whatever two commitments are accepted, both are kept. Two that plainly fit are accepted.

A few pairs run by default. Set WATTLEASE_PAIR_SEED to any text to run every ordered pair under that
seed, which takes about an hour of one core.
"""

import os
from itertools import product

import pytest

from tests.control.power.pairs import FIRST_DUE_S, GAPS_S, KINDS, Pair

pytestmark = pytest.mark.full
SEED = os.environ.get("WATTLEASE_PAIR_SEED", "1")
USUAL = [
    ("parking_event", "reserve"),
    ("reserve", "site_event"),
    ("hall_event", "reserve"),
    ("reserve", "mandatory_order"),
    ("schedule", "standing_limit"),
    ("rack_event", "maintenance"),
    ("reserve", "drain"),
]
PAIRS = list(product(KINDS, KINDS)) if "WATTLEASE_PAIR_SEED" in os.environ else USUAL
SOLD = [pair for pair in PAIRS if {"drain", "maintenance"}.isdisjoint(pair)]


@pytest.mark.parametrize("minute_ramp", [False, True])
@pytest.mark.parametrize(("first", "second"), PAIRS)
def test_all_that_is_accepted_up_to_the_whole_offers_is_kept(first, second, minute_ramp):
    pair = Pair(f"{SEED} {first} {second} {minute_ramp}", minute_ramp)
    pair.book(first, "first", FIRST_DUE_S)
    pair.start_timed_jobs()
    pair.book(second, "second", FIRST_DUE_S + pair.rng.choice(GAPS_S))
    assert not pair.play()


@pytest.mark.parametrize(("first", "second"), SOLD)
def test_a_fifth_of_one_offer_leaves_room_for_the_other_in_the_same_window(first, second):
    pair = Pair(f"{SEED} {first} {second}", minute_ramp=False, share=0.2)
    assert pair.book(first, "first", FIRST_DUE_S) and pair.book(second, "second", FIRST_DUE_S)
