import pytest

from tests.control.power.test_catch_ups import catching_up
from tests.control.power.test_minute_ramp import LIMIT_MW, largest_change_mw
from tests.known.marks import known, setting_up
from wattlease.model import api


@pytest.mark.full
@pytest.mark.virtual
@known("a deeper target is judged by what it adds, as if the scope had already caught up")
def test_a_deeper_target_does_not_hurry_a_catch_up():
    with setting_up():
        live, _ = catching_up(changeable=True)
    live.ask(api.AmendEvent("e", 1, drop_mw=0.052, within_s=30))
    live.wait(75)
    assert largest_change_mw(live) <= LIMIT_MW
