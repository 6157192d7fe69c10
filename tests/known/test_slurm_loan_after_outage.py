import pytest

from tests.adapters.slurm.loan_stories import play


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unwatched time all counts as lost")
@pytest.mark.parametrize("seed", [395, 680, 940, 980, 1419, 1438])
def test_an_adapter_that_comes_back_after_an_event_lends_no_booking_twice(seed):
    play(seed)
