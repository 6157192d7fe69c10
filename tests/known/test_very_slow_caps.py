import pytest

from tests.control.plan.test_over_delivery import (
    beyond_the_drop_mw,
    once_timed,
    site_with_slow_caps,
)
from tests.control.power.test_minute_ramp import LIMIT_MW
from tests.known.marks import known, setting_up

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("agents still report the caps as failed when the leader can wait no longer")
def test_an_event_on_very_slow_caps_passes_the_minutes_limit_by_no_more_than_its_drop():
    with setting_up():
        beyond_mw = beyond_the_drop_mw(once_timed(site_with_slow_caps(4.0)), 10)
    assert beyond_mw <= LIMIT_MW
