"""Caps and throttles are timed against the meters' rated lag, so a new rating voids the timings."""

from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from tests.daemons.rig import small_site
from wattlease.ledger import entries
from wattlease.ledger.records import FORMAT, State
from wattlease.ledger.speeds import CapSpeed, ThrottleSpeed
from wattlease.ledger.state import Ledger, encode
from wattlease.model import packing

NOON = datetime(2030, 1, 1, 12, tzinfo=UTC)


@pytest.mark.parametrize(
    ("format", "rating", "kept"),
    [
        (FORMAT, "meter_lag_s", False),
        (FORMAT, "meter_noise", True),
        (6, "meter_lag_s", False),
        (5, "meter_lag_s", True),
    ],
)
def test_timings_outlive_every_change_but_one_of_the_lag(format, rating, kept):
    site, ledger = small_site(), Ledger(State())
    changed = replace(site, ratings=replace(site.ratings, **{rating: 0.03}))
    for change in (
        entries.InventoryChanged(0, packing.pack(site)),
        entries.CapsTimed({"gpu": CapSpeed(3.0, 2.0)}),
        entries.ThrottlesTimed({"gpu": ThrottleSpeed(0.3, 0.0, 5)}),
        entries.InventoryChanged(1, packing.pack(changed)),
    ):
        ledger.apply(encode(entries.Record(format, NOON, "", change)))
    state = ledger.state
    assert (ledger.revision, bool(state.cap_speeds), bool(state.throttles)) == (1, kept, kept)
