"""Figures and bounds that rest on what no leader has seen."""

import pytest

from tests.control.live import LiveSite
from tests.control.metering.test_long_limits import LimitedSite
from tests.control.metering.test_start_loads import OTHER_HALL, accepted, figures_after
from tests.known.marks import known, setting_up
from wattlease.model import api
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]


def lose_the_leader_and_two_jobs_at_a_limits_start(later_s):
    live = LiveSite(layout={"halls": 2})
    accepted(live, "first", 10, hold_s=50, drop_mw=0.003, **OTHER_HALL)
    live.wait(15 + later_s)
    answer = accepted(live, "e", 10, hold_s=10, notice_s=5, limit_mw=0.11)
    live.wait(live.seconds(answer.start) - live.world.t_s)
    live.cluster.leader().kill()
    live.wait(0.1)
    for server in live.cluster.servers[-2:]:
        server.agent.hardware.stop("done")
    return answer, figures_after(live, answer)


@known("no report dates a job's end, so the next leader takes it to have come before the start")
def test_jobs_that_end_in_a_failover_just_after_a_limits_start_stay_in_its_load():
    """It shows only if the next leader hears of them before its first second is over."""
    for tenths in (3, 4, 2, 5, 1, 6, 0, 7, 8, 9):
        with setting_up():
            answer, figures = lose_the_leader_and_two_jobs_at_a_limits_start(tenths / 10)
        assert figures.counted_from_mw == answer.baseline_mw


@known("no hall is held yet, so the seconds in which leases had lapsed count as free")
def test_a_limit_that_first_binds_in_an_outage_leaves_the_baseline_whole():
    with setting_up():
        live = LimitedSite(JobGroup("work", 12), servers=12)
        assert (
            live.ask(api.BookStandingLimit(StandingLimitRequest("feed", 0.066, 10))).result
            == "accepted"
        )
    for relay in live.cluster.relays:
        relay.kill()
    live.wait(16)
    live.ask(api.SetLimit("feed", 1, 0.066))
    live.wait(2)
    for relay in live.cluster.relays:
        relay.revive()
    live.wait(30)
    assert live.status().baseline_mw >= 0.99 * live.power_mw()
