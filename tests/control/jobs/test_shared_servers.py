"""A shared server's tenants change while it is throttled, and offers allow for unslowed ones."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from wattlease.control.metering import throttle_probes
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

SERVERS = 24


def shared_site(unsliced_share):
    jobs = JobGroup("work", SERVERS, pause="default", unsliced_share=unsliced_share)
    return LiveSite(SERVERS, jobs=(jobs,))


def amendment(live, id, **changes):
    spec = live.ask(api.GetJob(id)).spec
    tenants = replace(spec.tenants, **{"revision": spec.tenants.revision + 1} | changes)
    return api.AmendJob(id, replace(spec, tenants=tenants))


def wake_unsliced_tenants(live):
    for job in live.cluster.genesis.running:
        live.ask(amendment(live, job.id, left_alone=("service",)))


def test_the_whole_offer_is_kept_though_tenants_that_were_quiet_when_measured_draw_their_share():
    live = shared_site(0.25)
    event = live.take_offer("all", 5)
    live.wait(8)
    quiet_mw = live.window_mw(live.world.calendar(-2.2), live.world.calendar(0)).mean()
    wake_unsliced_tenants(live)
    live.wait(12)
    assert live.window_mw(live.world.calendar(-2.2), live.world.calendar(0)).mean() > quiet_mw
    live.assert_kept(event)


def test_a_new_leader_tells_a_server_of_tenants_that_it_missed():
    live = shared_site(0.25)
    [server] = live.ask(api.GetJob("job-1")).servers
    live.cluster.network.cut.update([server])
    live.ask(amendment(live, "job-1", left_alone=("service",)))
    live.cluster.leader().kill()
    assert not live.cluster.plant.physics.unslowed.any()
    live.cluster.network.cut.clear()
    live.wait(6)
    assert live.cluster.plant.physics.unslowed.sum() == 0.25


def test_an_unsliced_share_lowers_the_offer_from_its_amendment_on():
    live = shared_site(0.0)
    before_mw = live.event("before", 5, drop_mw=99).feasible_mw
    for job in live.cluster.genesis.running:
        live.ask(amendment(live, job.id, unsliced_share=0.3))
    assert 0 < live.event("after", 5, drop_mw=99).feasible_mw < 0.85 * before_mw


@pytest.mark.parametrize("change", [{"revision": 3}, {"revision": 0}, {"in_gang": True}])
def test_an_amendment_out_of_turn_or_into_a_gang_is_refused(change):
    live = shared_site(0.0)
    assert live.ask(amendment(live, "job-1", sliced=("9",), **change)).code == "conflict"


def test_a_type_whose_servers_are_all_shared_is_timed_on_them_and_again_in_time(monkeypatch):
    monkeypatch.setattr(throttle_probes, "AGAIN_S", 100.0)
    live = shared_site(0.25)
    assert live.status().throttles[0].left < 0.1
    wake_unsliced_tenants(live)
    live.wait(180)
    assert live.status().throttles[0].left > 0.2


def test_tenants_that_are_left_alone_do_not_make_a_types_throttle_look_weak():
    shared = JobGroup("work", 18, pause="default", unsliced_share=0.25)
    live = LiveSite(SERVERS, jobs=(shared, JobGroup("work", 6, pause="default", weight=9)))
    for job in live.cluster.genesis.running:
        if live.ask(api.GetJob(job.id)).spec.tenants:
            live.ask(amendment(live, job.id, left_alone=("service",)))
    live.assert_kept(live.take_offer("all", 5, hold_s=10))
    assert live.status().throttles[0].left == 0
