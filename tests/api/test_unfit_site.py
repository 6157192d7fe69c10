"""A controller whose site file lacks something that the ledger uses, before it holds one."""

import re

import pytest
from msgspec.structs import replace

from tests.control.growing import NO_INVENTORY
from tests.control.simulated import Simulated
from wattlease.model import api


def without_workload(site):
    return replace(site, workloads=site.workloads[:1])


def without_server(site):
    return replace(site, servers=(replace(site.servers[0], name="other"), *site.servers[1:]))


def without_hall(site):
    return replace(site, servers=tuple(replace(server, hall="north") for server in site.servers))


NAMED = {
    without_workload: r"job 'job-\d'.*'rare'",
    without_server: r"job 'job-\d'.*'gpu-00000'",
    without_hall: "event 'e'.*'0'",
}


@pytest.fixture(params=NAMED)
def edit(request):
    return request.param


@pytest.fixture
def site():
    site = Simulated(NO_INVENTORY)
    start = site.world.calendar(86_400)
    booking = api.EventRequest("e", 10, 10, limit_mw=1, start=start, hall="0")
    assert site.ask(api.SubmitEvent(booking))["result"] == "accepted"
    return site


def restart(site, controllers, edit=lambda site: site):
    right = site.cluster.site
    site.cluster.site = edit(right)
    for controller in controllers:
        controller.kill()
        controller.revive()
    site.cluster.site = right
    site.world.run_for(5)


def test_it_is_not_ready_and_the_good_one_is_always_elected(site, edit):
    good, *unfit = site.cluster.controllers
    restart(site, unfit, edit)
    for _ in range(5):
        term = good.health.term
        restart(site, [good])
        assert (site.leader, good.health.term) == (good, term + 1)
    assert good.health.ready
    assert site.ask(api.GetEvent("e"), unfit[0])["state"] == "booked"
    for controller in unfit:
        assert not controller.health.ready
        assert re.search(f"{NAMED[edit]}.*put it back", controller.health.fault)


def test_it_hands_on_entries_that_only_it_holds(site, edit):
    leader, unfit = site.leader, site.follower
    (good,) = set(site.cluster.controllers) - {leader, unfit}
    restart(site, [unfit], edit)
    site.cluster.network.cut[good.name] = 1
    site.ask(api.CancelJob("job-2"))
    leader.kill()
    site.cluster.network.cut.clear()
    site.world.run_for(5)
    assert site.leader is good
    assert site.audit()[-1] == "job cancelled"


def test_if_all_are_unfit_none_dies_and_one_mended_is_enough(site, edit):
    controllers = site.cluster.controllers
    restart(site, controllers, edit)
    site.world.run_for(10)
    assert [bool(each.health.fault) for each in controllers] == [True] * 3
    assert site.ask(api.GetStatus(), controllers[0]).code == "unavailable"
    restart(site, controllers[:1])
    assert site.ask(api.GetStatus(), controllers[1])["leader"] == controllers[0].name


def test_once_the_log_holds_the_inventory_the_file_does_no_harm(edit):
    site = Simulated()
    restart(site, site.cluster.controllers, edit)
    site.world.run_for(2)  # Each holds back until it learns that the inventory was committed.
    assert all(each.health.ready for each in site.cluster.controllers)
    assert site.leader.core.site.index_of == site.cluster.site.index_of


def test_readiness_gives_the_cause(cluster, http):
    cluster.controllers[0].fault = "job 'a' uses 'rare'"
    response = http.get("/readiness")
    assert response.status_code == 503
    assert response.json()["message"] == "not ready: job 'a' uses 'rare'"
