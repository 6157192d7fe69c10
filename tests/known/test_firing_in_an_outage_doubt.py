import pytest

from tests.control.events.test_firing_in_an_outage import fired
from tests.known.marks import known, setting_up

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("a new leader finds a higher floor in the middle of a firing")
def test_nearly_the_whole_offer_of_a_steady_site_has_load_enough():
    with setting_up():
        trace, _ = fired(10, 3, of_offer=0.99)
    assert "too_little_load" not in [each.reason for each in trace.event.evidence]
