import pytest

from tests.control.power.test_minute_ramp import LIMIT_MW, event_with_half_silent, largest_change_mw
from tests.known.marks import known, setting_up

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("a site's first leader counts on no lapse until the longest grace since its start is over")
def test_a_glide_keeps_the_minutes_limit_if_half_of_a_new_site_is_silent():
    with setting_up():
        live, answer = event_with_half_silent(15, failover=True, young=True)
        live.assert_kept(answer)
    assert largest_change_mw(live) <= LIMIT_MW
