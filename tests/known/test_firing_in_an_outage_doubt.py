import pytest

from tests.control.events.test_firing_in_an_outage import fired
from tests.known.marks import known, setting_up
from wattlease.control.bounds.tallied import FRESH_ERROR

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("tallies of sliced servers prove little, and a report counts that doubt as owed")
def test_a_firing_beside_a_sliced_event_is_reported_as_owing_what_was_sold():
    with setting_up():
        trace, before_mw = fired(10, 3, event_mw=0.04, mw=0.008)
    owed_mw = trace.figures.counted_from_mw - trace.figures.owed_mw
    assert owed_mw < 0.008 + (FRESH_ERROR + 0.01) * before_mw


@known("a new leader finds a higher floor in the middle of a firing")
def test_nearly_the_whole_offer_of_a_steady_site_has_load_enough():
    with setting_up():
        trace, _ = fired(10, 3, of_offer=0.99)
    assert "too_little_load" not in [each.reason for each in trace.event.evidence]
