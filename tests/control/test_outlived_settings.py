"""After a site change, promises count on what running jobs have, and not on what the file says."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU
from wattlease.cli.site import proposal
from wattlease.ledger.entries import StopsMeasured
from wattlease.ledger.stops import StopSample, stop_kind
from wattlease.model import api
from wattlease.model.rollout import Rollout
from wattlease.model.stop_curves import StopMeasure
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

QUICK = {"ramp_mw_per_s": 1.0}


def applied(live, **changes):
    assert (plan := live.apply(**changes)).applied, plan.refusals
    live.wait(3)


def idling_at(live, idle_w):
    return {"server_types": (replace(live.cluster.site.server_types[0], idle_w=idle_w),)}


def start_jobs(live, count, **spec):
    for number in range(count):
        live.submit(f"job{number}", **spec)
    live.settle(at_least_s=25)


@pytest.fixture
def cautious():
    """A frozen job draws 1.8 kW, and was measured while `idle_w` said 1.6 and not 1.15."""
    kinds = (replace(GPU, count=6, true_paused_w=1800),)
    live = LiveSite(6, changeable=True, server_types=kinds, jobs=(), layout=QUICK)
    applied(live, **idling_at(live, 1600))
    start_jobs(live, 6, pause="freeze")
    return live


def test_stops_are_measured_again_against_a_corrected_idle_power(cautious):
    applied(cautious, **idling_at(cautious, GPU.idle_w))
    cautious.settle()
    event = cautious.take_offer("e", 10, hold_s=10)
    assert event.target_mw < 0.5 * event.baseline_mw
    cautious.assert_kept(event)


def test_a_change_is_refused_if_it_voids_the_stops_that_a_booking_needs(cautious):
    cautious.take_offer("e", 10, hold_s=10, notice_s=30)
    [refusal] = cautious.apply(**idling_at(cautious, GPU.idle_w)).refusals
    assert "would break event 'e'" in refusal


def test_a_stop_that_is_logged_after_the_change_that_voids_it_is_dropped(cautious):
    bases = cautious.leader.allocations.terms.stops
    cautious.submit("queued", pause="freeze")
    applied(cautious, **idling_at(cautious, GPU.idle_w))
    job = cautious.leader.ledger.job_named["queued"]
    late = {stop_kind("gpu", "work", False): [StopSample(job.number, StopMeasure())]}
    cautious.leader.decisions.decide("late", StopsMeasured(late, bases))
    cautious.wait(1)
    assert job.stop is None


def test_a_job_keeps_its_slices_when_the_clocks_are_rated_better():
    jobs, physics = (JobGroup("work", 8, pause="default"),), PhysicsSettings(clock_error_s=0.25)
    live = LiveSite(8, changeable=True, jobs=jobs, physics=physics, layout=QUICK)
    duties = live.leader.allocations.duties().tolist()
    applied(live, ratings=replace(live.cluster.site.ratings, clock_error_s=0.005))
    live.cluster.leader().kill()
    live.settle()
    assert live.leader.allocations.duties().tolist() == duties
    live.ask(api.MoveJob(live.cluster.genesis.running[1].id))
    live.end_jobs(1)
    start_jobs(live, 1)
    assert 0 < live.leader.allocations.duties().min() < 0.6 * duties[0]


def test_a_gang_that_began_too_large_for_slices_is_not_counted_on_under_a_higher_ramp():
    live = LiveSite(4, changeable=True, jobs=(), layout=QUICK)
    applied(live, ramp_mw_per_s=0.006)
    start_jobs(live, 2, servers=2)
    live.as_if_measured("job0", "job1")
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
