"""A new leader cannot tell whether the last one resumed a server that has since been cut off."""

import pytest

from tests.audit import plant, unusual
from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU

RESUME_W = GPU.min_cap_w - GPU.idle_w


@pytest.mark.parametrize("resumed", [False, True])
@pytest.mark.parametrize("servers", [1, 4])
def test_its_room_is_kept_either_way_and_no_more_than_that(servers, resumed):
    live = LiveSite()
    answer = live.event("e", 10, hold_s=45, limit_mw=0.06)
    live.wait(14)
    cluster, view = live.cluster, live.snapshot()
    paused, running = (~view.run).nonzero()[0][:servers], cluster.plant.physics.running
    if resumed:
        live.leader.server_table.order_raise(paused, view.cap_w[paused], view.now)
        live.leader.grants.flush(view.now)
    while len(+cluster.network.cut) < len(paused):
        live.wait(0.00005)  # So that each is cut off before its answer has arrived.
        for server in paused[running[paused] == resumed]:
            cluster.network.cut[cluster.servers[server].name] = 1
    cluster.leader().kill()
    live.wait(25)
    kept_w = (GPU.min_cap_w - cluster.plant.draws()[paused]).sum()  # Their throttles are unknown.
    unused_w = (answer.target_mw - live.power_mw()) * 1e6 - kept_w
    assert 0 < unused_w < RESUME_W


@pytest.mark.full
@pytest.mark.virtual
def test_power_comes_back_near_the_target_of_a_whole_offer_but_for_the_cut_off_servers(tmp_path):
    unusual.simulate(unusual.scenario_of("limit-offer"), tmp_path)
    lines = plant.read_lines(tmp_path / "limit-offer" / "history.jsonl")
    target_w = plant.of_type(lines, "event_answer")[-1]["target_mw"] * 1e6
    cut = next(each["names"] for each in plant.of_type(lines, "fault") if each["kind"] == "cut")
    meter = plant.Meter.read(tmp_path / "limit-offer" / "meter.csv")
    next_gang_w = 8 * (930 - 300)  # The worthiest that is frozen, which resumes only whole.
    assert meter.watts()[meter.t_s >= 30][0] + len(cut) * RESUME_W + next_gang_w > 0.94 * target_w
