"""What the grid changed while the adapter was down is judged as if the adapter had been up."""

import pytest

from tests.adapters.openadr.grid import seconds
from tests.adapters.openadr.ven import Ven, version
from tests.api.fakes import NOON

LOW = version(0, 4, id="low", priority=2)
HIGH = {"id": "high", "begin_s": 50, "issued_s": 50, "each_s": 300}


@pytest.mark.parametrize(
    "listed", [[], [version(1, 1, priority=2, **HIGH)]], ids=["unlisted", "demoted"]
)
def test_a_replaced_event_resumes_though_its_senior_gave_way_during_a_restart(listed):
    ven = Ven()
    ven.hears(LOW)
    assert ven.hears(LOW, version(0, 6, priority=1, **HIGH), at_s=50) == {"low": True, "high": True}
    ven.works(at_s=100)
    ven.restart()
    ven.tracker.receive("r", [LOW, *listed], ven.book.calendar(), whole=False)
    assert ven.works()["low"]
    assert ven.hears(LOW, *listed)["low"]
    low = sorted(owed for id, owed in ven.owes.items() if id.startswith("low"))
    assert low[0][0] <= 110 and low[-1][1] == 600


@pytest.mark.parametrize(
    ("created_s", "modified_s", "opt_in"), [(0, 20, False), (20, 20, False), (0, 0, True)]
)
def test_a_change_whose_date_has_moved_is_not_taken_for_new_at_the_first_poll(
    created_s, modified_s, opt_in
):
    """A server that leaves the date as it was may have made the change just now."""
    ven = Ven()
    ven.hears(version(0, 6, begin_s=3600))
    ven.restart()
    ven.at_s = 70
    change = version(1, 6, begin_s=40, issued_s=created_s, modified=NOON + seconds(modified_s))
    assert ven.hears(change) == {"e": opt_in}


def test_a_delayed_event_keeps_its_tail_though_the_grid_has_unlisted_it():
    ven, event = Ven(), version(0, 6, begin_s=100, each_s=3600, startafter="PT10M")
    ven.hears(event)
    owed = ven.owes
    ven.restart()
    ven.hears(at_s=3701)
    ven.hears(at_s=3702)
    assert event.terms.delay > seconds(10) and ven.owes == owed
