"""After a site change, promises count on what running jobs have, and not on what the file says."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from wattlease.cli.site import proposal
from wattlease.model import api
from wattlease.model.rollout import Rollout

QUICK = {"ramp_mw_per_s": 1.0}


def applied(live, **changes):
    assert (plan := live.apply(**changes)).applied, plan.refusals
    live.wait(3)


def start_jobs(live, count, **spec):
    for number in range(count):
        live.submit(f"job{number}", **spec)
    live.settle(at_least_s=25)


def test_a_gang_that_began_under_a_lower_ramp_limit_gives_what_is_offered_under_a_higher_one():
    live = LiveSite(4, changeable=True, jobs=(), layout=QUICK)
    applied(live, ramp_mw_per_s=0.006)
    start_jobs(live, 2, servers=2)
    applied(live, **QUICK)
    live.settle()
    live.assert_kept(live.take_offer("e", 20, hold_s=10))


@pytest.mark.parametrize("moved", [1, 2])
def test_no_server_changes_its_mode_by_changing_its_rack(moved):
    live = LiveSite(6, changeable=True, control=Rollout())
    servers = live.cluster.site.servers
    live.ask(api.SetControl(True, "0", servers[0].rack))
    live.wait(8)
    assert live.status().control.shadow == 4

    def into_rack_of(row, other):
        changed = replace(servers[row], rack=servers[other].rack)
        return live.apply(servers=(*servers[:row], changed, *servers[row + 1 :]))

    [refusal] = into_rack_of(moved, 3 - moved).refusals
    assert f"{servers[moved].name} into or out of shadow mode" in refusal
    assert into_rack_of(5, 2).applied


def test_nothing_is_admitted_by_the_old_inventory_while_a_change_is_on_its_way():
    live = LiveSite(2, changeable=True)
    host, changed = live.cluster.leader(), replace(live.site_in_force(), ramp_mw_per_s=0.2)
    request = proposal(changed, live.ask(api.GetSite()))[1]
    assert not live.leader._awaits_gated()
    host.call(host.life, host.request, request, lambda _: None)
    while not host.core._changing:
        live.wait(0.0001)
    assert live.leader._awaits_gated()
    live.wait(4)
    assert live.leader.ledger.revision == 1 and not live.leader._awaits_gated()


def test_changes_do_not_use_up_the_time_in_which_jobs_must_end_for_a_booking():
    live = LiveSite(2, changeable=True, jobs=())
    event = live.event("e", 10, 5, notice_s=215, limit_mw=0.005)
    for name in "ab":
        live.submit(name, pause="never", time_limit_s=90)
    live.wait(8)
    assert live.state("b") == "running"
    changes = 0
    while live.seconds(event.start) > live.world.t_s + 10:
        if not live.apply(storage_gb_per_s=300.0 + changes).applied:
            break
        changes += 1
        live.wait(3)
    assert changes > 3
    live.assert_kept(event)
