"""A hall of ten servers whose load steps up, with one of them throttled, just before an event."""

import pytest

from tests.control.jobs.test_parking_after_throttles import three_halls_park
from wattlease_lab.backends.simulated.run import Run


@pytest.mark.full
@pytest.mark.virtual
def test_each_halls_offer_is_kept_and_its_baseline_is_true():
    assert Run(three_halls_park(8, 0)).play().violations == []
