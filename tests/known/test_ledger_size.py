import pytest

from tests.known.marks import known, require
from tests.ledger.test_ledger import noisy_points, year_of_events


@pytest.mark.full
@pytest.mark.virtual
@known("a recent event has its power twice: in its samples, and in its seconds")
def test_a_year_of_events_with_noisy_power_fits_in_15_mb():
    _, all_bytes = year_of_events(noisy_points())
    require(all_bytes < 15.5e6, "it has grown further")
    assert all_bytes < 15e6
