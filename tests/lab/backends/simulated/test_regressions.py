"""Bugs that the simulator found, each as a scenario that aims at it."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import WORK, accepted, cut, offer, play, site
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings, ScenarioEvent, ScenarioFault

SEEDS = (1, 2, 3)
SURE_CAPS = PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0)
seeds = pytest.mark.parametrize("seed", SEEDS)


def stuck(share):
    return replace(SURE_CAPS, cap_stuck_share=share)


def drop(drop_mw, deadline_s, hold_s=4, name="e", at_s=10, **terms):
    return ScenarioEvent(name, at_s, deadline_s, hold_s, drop_mw, expect="accept", **terms)


def drawing(busy_w):
    return (replace(WORK, busy_w=busy_w),)


@seeds
def test_a_second_step_does_not_steepen_a_cap_that_is_still_rising(seed):
    tables = {"physics": SURE_CAPS, "workloads": drawing(5300), "events": (drop(0.0091, 12),)}
    assert play(site(20, seed, {"ramp_mw_per_s": 0.0045}, **tables)).ramp_mw_per_s > 0.002


@seeds
def test_a_stuck_server_that_resumes_does_not_break_the_ramp(seed):
    tables = {"physics": stuck(0.1), "workloads": drawing(7000), "events": (offer("e", 10, 1, 1),)}
    assert accepted(play(site(20, seed, {"ramp_mw_per_s": 0.0115}, **tables)))


@seeds
def test_a_stuck_server_that_resumes_does_not_break_a_limit(seed):
    event = drop(0.025, 1, hold_s=8)
    play(site(10, seed, physics=stuck(0.2), workloads=drawing(7300), events=(event,)))


@seeds
def test_parking_some_jobs_does_not_lead_to_parking_them_all(seed):
    jobs = JobGroup("work", 10, weight=50), JobGroup("work", 10, weight=0.5)
    figures = play(site(20, seed, jobs=jobs, events=(drop(0.06, 20, hold_s=600, cancel_s=60),)))
    assert 0 < figures.stops["parked"] <= 10
    assert figures.events[0].work_lost < 0.2


@seeds
def test_an_agent_that_restarts_while_its_gang_is_launched_does_not_stop_the_gang(seed):
    jobs = (JobGroup("work", 1, nodes=8, pausable=False, arrive_s=1),)
    restart = ScenarioFault("kill", "agent", at_s=3, share=1, for_s=0.1)
    scenario = site(8, seed, {"ramp_mw_per_s": 0.008}, jobs=jobs, faults=(restart,))
    assert play(scenario, "wild").stops == {}


@seeds
def test_a_rank_that_crashes_before_the_next_is_launched_is_no_second_instance(seed):
    jobs = (JobGroup("work", 1, nodes=2, arrive_s=1),)
    crash = ScenarioFault("crash", "agent", at_s=2, pick="hottest", for_s=1)
    scenario = site(2, seed, {"ramp_mw_per_s": 0.005}, jobs=jobs, faults=(crash,))
    assert play(scenario, "wild").stops["crashed"]


@seeds
@pytest.mark.parametrize(("settle_s", "busy_w", "drop_mw"), [(2, 7200, 0.08), (3, 7400, 0.085)])
def test_a_bridge_is_not_resumed_while_its_caps_are_still_falling(settle_s, busy_w, drop_mw, seed):
    physics = replace(SURE_CAPS, cap_settle_s=settle_s)
    tables = {"physics": physics, "workloads": drawing(busy_w), "events": (drop(drop_mw, 1),)}
    play(site(20, seed, {"ramp_mw_per_s": 1}, **tables))


@seeds
@pytest.mark.parametrize("deadline_s", [1.8, 2])
def test_a_successor_counts_on_what_was_already_shed(deadline_s, seed):
    """The leader is lost as it writes its acceptance, and a throttle takes longer than is left.

    No throttle is ignored here: with no time for a retry, the cover would refuse even the first.
    """
    physics = PhysicsSettings(pause_settle_s=1.5, throttle_fail_rate=0)
    scenario = site(20, seed, physics=physics, events=(drop(0.08, deadline_s),))
    run, lost = Run(finish(SimPlan(scenario, "budget"))), []
    network = run.cluster.network

    def lose_leader(entry):
        if b"Answered" in entry and not lost:
            lost.append(run.cluster.leader().name)
            network.cut.update(lost)
            run.world.after(5, network.cut.clear)

    for controller in run.cluster.controllers:
        controller.on_entry = lose_leader
    assert run.play().violations == []
    assert lost


@seeds
def test_the_loss_of_a_relay_does_not_make_its_servers_count_as_silent(seed):
    run = Run(SimPlan(site(60, seed)))
    clients, silent = Clients(run.cluster, lambda _: None), []
    clients.read_status(0.02)
    run.world.run_for(10)
    run.cluster.relays[0].kill()
    for _ in range(200):
        run.world.run_for(0.02)
        silent.append(clients.status.servers.silent)
    assert max(silent) == 0


@seeds
def test_an_offer_covers_the_hottest_server_being_silent_and_stuck(seed):
    workloads = *drawing(4700), replace(WORK, name="hot", busy_w=7300)
    jobs = JobGroup("work", 19), JobGroup("hot", 1)
    tables = {"events": (offer("e", 10, deadline_s=10, hold_s=3),), "faults": (cut(9.5, 20),)}
    assert accepted(
        play(site(20, seed, physics=stuck(0.05), workloads=workloads, jobs=jobs, **tables))
    )


def test_an_offer_due_just_after_another_event_counts_no_time_that_it_takes():
    first = drop(0.02, 10, hold_s=5, name="first", notice_s=51)
    assert len(accepted(play(site(events=(first, offer("e", 11.5, 60, 5)))))) == 2


@seeds
def test_lifting_caps_from_a_measured_peak_is_charged_to_the_ramp(seed):
    """The dear jobs are held at their peaks, which meters that read low put below the truth."""
    jobs = JobGroup("work", 10, weight=0.01), JobGroup("work", 40, weight=50)
    physics = replace(SURE_CAPS, meter_bias=0.025)
    tables = {"physics": physics, "workloads": drawing(5400), "events": (drop(0.002, 10),)}
    scenario = site(50, seed, {"ramp_mw_per_s": 0.001}, jobs=jobs, **tables)
    run = Run(finish(SimPlan(scenario, "budget")))
    run.cluster.plant.physics.bias[:] = 0.995  # Left to chance, half of all seeds read high.
    assert run.play().violations == []


@seeds
def test_the_guard_retries_a_cap_that_a_dead_agent_left_unchecked(seed):
    lost = ScenarioFault("cut", "controller", at_s=1, share=1, for_s=15)
    dead = ScenarioFault("kill", "agent", at_s=7.5, share=1, for_s=8)
    physics = replace(SURE_CAPS, cap_fail_rate=0.3)
    play(site(20, seed, physics=physics, faults=(lost, dead)), "wild")
