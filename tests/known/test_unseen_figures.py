"""Figures and bounds that rest on what no leader has seen."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.metering.test_start_loads import OTHER_HALL, accepted, figures_after
from tests.known.marks import known, require, setting_up
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.model import api
from wattlease.model.jobs import JobSpec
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


@known("a server that is given a job counts as idle until its launch, whatever else it draws")
def test_light_stray_load_stays_in_the_bound_of_a_server_that_is_given_a_job():
    light = replace(WORK, name="light", busy_w=1.45 * GPU.idle_w)
    jobs = JobGroup("work", 3), JobGroup("light", 1, registered=False)
    live = LiveSite(4, workloads=(WORK, light), jobs=jobs)
    [stray] = live.cluster.plant.unregistered()
    live.send(api.SubmitJob("new", JobSpec("work")))
    shares = []
    for _ in range(300):
        live.wait(0.05)
        view = live.leader.latest
        if view.allocations.number[stray] and live.cluster.plant.unregistered():
            high_w = confirmed(view, view.now).terms.level_w[stray]
            shares.append(live.cluster.plant.draws()[stray] / high_w)
    require(shares, "the job was not placed on that server")
    assert max(shares) <= 1.02
