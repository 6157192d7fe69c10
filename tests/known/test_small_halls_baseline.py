"""A hall of ten servers whose load steps up, and one of which is sliced, just before an event."""

import pytest

from tests.control.jobs.test_parking_after_slices import three_halls_park
from tests.known.marks import known, require, setting_up
from wattlease_lab.backends.simulated.run import Run


@pytest.mark.full
@pytest.mark.virtual
@known("readings lag the step, and one a second is too few for a slice, and the two errors add up")
def test_each_halls_offer_is_kept_and_its_baseline_is_true():
    with setting_up():
        violations = Run(three_halls_park(8, 0)).play().violations
    require(all("its baseline is" in each.message for each in violations), violations)
    assert violations == []
