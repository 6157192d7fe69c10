import pytest

from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="cover and slack take all of it")
def test_what_a_cap_takes_from_the_only_job_is_offered_in_part():
    """Its lowest cap is 1.45 kW under its draw."""
    live = LiveSite(140, jobs=(JobGroup("work", 1, pausable=False),))
    assert live.event("?", 10, drop_mw=99).feasible_mw > 0
