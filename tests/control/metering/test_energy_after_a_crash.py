"""A server that crashes is taken out of the seconds in which it still counted at its last draw."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api

pytestmark = [pytest.mark.full, pytest.mark.virtual]

LATE_S = 1.5
"""The time between two samples, and the meters' lag."""


@pytest.mark.parametrize("after_s", [None, 14, 15.3, 16.6, 17.9])
def test_a_report_counts_a_servers_fall_within_a_sample_and_the_lag(after_s):
    """The times cover the four seconds between two entries of the trace."""
    live = LiveSite(7)
    answer = live.event("e", 10, hold_s=30, drop_mw=0.003)
    live.wait(after_s or 14)
    server_mw = live.power_mw() / 7
    if after_s:
        live.cluster.plant.crash(0, live.world.now)
    live.assert_kept(answer)
    figures = live.ask(api.GetTrace("e")).figures
    true_mws = 30 * (figures.counted_from_mw - live.window_mw(answer.due, answer.end).mean())
    assert abs(true_mws - 3600 * figures.delivered_mwh) <= LATE_S * server_mw
