import pytest

from tests.control.live import LiveSite
from tests.known.marks import known, setting_up
from wattlease.model import api

pytestmark = [pytest.mark.full, pytest.mark.virtual]

LATE_S = 1.5
"""The time between two samples, and the meters' lag."""
LATE = known(
    "a crashed server counts at its last draw until it is found silent, and no sample is corrected"
)


@pytest.mark.parametrize("crashes", [False, pytest.param(True, marks=LATE)])
def test_a_report_counts_a_servers_fall_within_a_sample_and_the_lag(crashes):
    live = LiveSite(7)
    answer = live.event("e", 10, hold_s=30, drop_mw=0.003)
    live.wait(14)
    server_mw = live.power_mw() / 7
    if crashes:
        live.cluster.plant.crash(0, live.world.now)
    with setting_up():
        live.assert_kept(answer)
    figures = live.ask(api.GetTrace("e")).figures
    true_mws = 30 * (figures.counted_from_mw - live.window_mw(answer.due, answer.end).mean())
    assert abs(true_mws - 3600 * figures.delivered_mwh) <= LATE_S * server_mw
