import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.power.test_minute_ramp import (
    LIMIT_MW,
    fall_of_a_refused_request_mw,
    gentle_site,
    silence_hall,
)
from tests.control.power.test_ramp import steepest_w
from tests.known.marks import known, require, setting_up
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("it is run although its step from idle to its lowest caps does not fit")
def test_a_gang_that_is_too_large_to_stop_keeps_the_ramp_limit_after_a_save_in_which_it_idles():
    gang = JobGroup("work", 1, nodes=10, checkpoint_every_s=1e6)
    with setting_up():
        live = LiveSite(10, jobs=(gang,), layout={"ramp_mw_per_s": 0.005})
    since_s = live.world.t_s
    live.ask(api.CheckpointJob(live.cluster.genesis.running[0].id))
    for busy_w in GPU.idle_w, WORK.busy_w:
        for column in range(10):
            live.cluster.plant.physics.load(column, replace(WORK, busy_w=busy_w), 0.0)
        live.wait(5)
    assert steepest_w(live, since_s) <= 5000


@known("orders have no expiry, so those of the lost servers come on top of what made up for them")
def test_a_request_that_is_refused_after_its_roll_call_falls_no_further_than_it_asked():
    with setting_up():
        fall_mw = fall_of_a_refused_request_mw(0.05)
    assert fall_mw <= 0.05 + LIMIT_MW / 2


def deepest_beyond_the_drop_mw(leader_lost):
    with setting_up():
        live = gentle_site(halls=2)
    answer = live.event("e", 1, hold_s=40, drop_mw=0.045)
    require(answer.result == "accepted", answer.reason)
    live.wait(0.5)
    silence_hall(live, "0")
    if leader_lost:
        live.cluster.leader().kill()
    live.wait(20)
    return answer.target_mw - min(x.site_w for x in live.cluster.samples if x.t_s > 0) / 1e6


@known("the log does not have the last pauses yet, so the next leader sheds for them again")
def test_a_leader_that_is_lost_with_servers_that_it_has_just_paused_keeps_the_minutes_limit():
    require(deepest_beyond_the_drop_mw(leader_lost=False) <= LIMIT_MW, "the cut alone passes it")
    assert deepest_beyond_the_drop_mw(leader_lost=True) <= LIMIT_MW
