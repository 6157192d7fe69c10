"""Cases that once went wrong, each on a site small enough to simulate in seconds."""

import pytest
from msgspec.structs import replace

from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import (
    JobGroup,
    JobProfile,
    PhysicsSettings,
    Scenario,
    ScenarioEvent,
    ScenarioFault,
    ServerGroup,
    SiteLayout,
)

SITE = Scenario(
    name="small-site",
    seed=1,
    duration_s=45,
    server_types=(ServerGroup("gpu", 60, idle_w=1150, min_cap_w=4650, peak_w=7400),),
    site=SiteLayout(halls=1, controllers=3, stores=3, ramp_mw_per_s=0.05, byte_scale=1e-8),
    workloads=(JobProfile("work", "gpu", busy_w=6500, slowdown=0.3),),
    jobs=(JobGroup("work", 60),),
)


def play(**changes):
    run = Run(SimPlan(replace(SITE, **changes)))
    outcome = run.play()
    assert outcome.violations == []
    return run, outcome.figures.events[-1]


def test_a_request_sent_while_every_controller_is_dead_gets_the_true_baseline():
    _, event = play(
        events=(
            ScenarioEvent("e", at_s=18, deadline_s=15, hold_s=10, drop_mw=0.1, expect="accept"),
        ),
        faults=(ScenarioFault(kind="kill", target="controller", at_s=11, share=1.0, for_s=14),),
    )
    assert 0.3 < event.baseline_mw < 0.38, "it is between the free and the self-capped power"


def test_a_small_quick_drop_pauses_little_more_than_the_fault_budget():
    run, _ = play(
        events=(
            ScenarioEvent("e", at_s=10, deadline_s=1, hold_s=5, drop_mw=0.001, expect="accept"),
        ),
        duration_s=20,
    )
    assert max(sample.values()[4] for sample in run.cluster.samples if sample.t_s > 0) <= 8


@pytest.mark.parametrize(
    "physics",
    [
        PhysicsSettings(pause_settle_s=0, meter_lag_s=0),
        *(PhysicsSettings(pause_settle_s=s) for s in (0.5, 1, 3)),
    ],
)
@pytest.mark.parametrize("deadline_s", [0.5, 1, 2])
def test_an_offer_is_kept_however_long_a_pause_takes(physics, deadline_s):
    asked = ScenarioEvent(
        "e", at_s=10, deadline_s=deadline_s, hold_s=5, drop_mw=0.39, take_offer=True
    )
    run = Run(SimPlan(replace(SITE, events=(asked,), physics=physics, duration_s=30)))
    outcome = run.play()
    assert outcome.violations == []
    answers = [(event.id, event.result) for event in outcome.figures.events]
    if deadline_s == 0.5:
        assert answers == [("e", "refused")], "half a second goes on reaching the servers"
        assert outcome.figures.events[0].feasible_mw == 0
    else:
        assert answers == [("e", "refused"), ("e-offer", "accepted")]


def test_a_workload_declared_to_suffer_from_caps_is_found_not_to():
    hardy = JobProfile("hardy", "gpu", busy_w=6500, slowdown=0.9, true_slowdown=0.05)
    _, event = play(
        workloads=(*SITE.workloads, hardy),
        jobs=(JobGroup("work", 30), JobGroup("hardy", 30)),
        events=(
            ScenarioEvent("e", at_s=10, deadline_s=10, hold_s=20, drop_mw=0.04, expect="accept"),
        ),
    )
    assert event.work_lost < 0.02, "capping only the other workload loses 4%"


@pytest.mark.parametrize("step_s", [60, -60])
def test_a_window_outlasts_a_step_of_every_controllers_calendar(step_s):
    event = ScenarioEvent("e", at_s=10, deadline_s=5, hold_s=25, drop_mw=0.05, expect="accept")
    run = Run(SimPlan(replace(SITE, events=(event,))))

    def step():
        if not run.world.zero or run.world.t_s < 20:
            return run.world.after(1, step)
        for controller in run.cluster.controllers:
            controller.calendar_ahead_s = step_s
        return None

    run.world.after(0, step)
    assert run.play().violations == []
    assert run.cluster.controllers[0].calendar_ahead_s == step_s


def test_the_loss_of_a_relay_makes_no_server_look_silent():
    run = Run(
        SimPlan(
            replace(
                SITE, duration_s=10, faults=(ScenarioFault(kind="kill", target="relay", at_s=3),)
            )
        )
    )
    silent = []

    def look():
        if run.world.zero and (leader := run.cluster.leader()):
            silent.append(leader.core.leader.observe(leader.clock.read()).silent.sum())
        run.world.after(0.05, look)

    run.world.after(0, look)
    assert run.play().violations == []
    assert len(silent) > 100
    assert max(silent) == 0


def test_a_leader_cut_off_from_the_relays_gives_way_before_any_lease_lapses():
    run = Run(SimPlan(replace(SITE, duration_s=20)))

    def cut():
        if not run.world.zero:
            return run.world.after(1, cut)
        leader = run.cluster.leader().name
        for relay in run.cluster.relays:
            run.cluster.network.blocked.update([(leader, relay.name), (relay.name, leader)])
        return None

    run.world.after(0, cut)
    assert run.play().violations == []
    assert run.cluster.network.blocked
    assert run.cluster.leader().core.leader.server_table.readings["lapses"].sum() == 0
    assert min(sample.values()[1] for sample in run.cluster.samples if sample.t_s > 0) > 380e3


def test_a_stream_of_new_jobs_does_not_keep_the_baseline_from_moving_on():
    arrivals = tuple(JobGroup("work", 1, arrive_s=20 + second) for second in range(40))
    _, event = play(
        jobs=(JobGroup("work", 15), *arrivals),
        events=(
            ScenarioEvent("a", at_s=10, deadline_s=5, hold_s=3, drop_mw=0.01, expect="accept"),
            ScenarioEvent("b", at_s=50, deadline_s=5, hold_s=3, drop_mw=0.01, expect="accept"),
        ),
        duration_s=61,
    )
    assert event.baseline_mw > 0.25, "it was 0.15 before the first event"


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_an_event_with_notice_waits_for_its_start_and_still_survives_a_failover_then(kind):
    run, event = play(
        events=(ScenarioEvent("e", at_s=10, notice_s=8, deadline_s=6, hold_s=10, drop_mw=0.15),),
        faults=(ScenarioFault(kind=kind, target="leader", at_s=17.9, for_s=10),),
    )
    assert event.result == "accepted"
    assert min(x.values()[1] for x in run.cluster.samples if 0 < x.t_s < 18) > 380e3


def test_servers_that_no_relay_has_heard_count_at_their_safe_cap_in_a_baseline():
    _, event = play(
        faults=(
            ScenarioFault(kind="cut", target="agent", at_s=2, share=0.05),
            ScenarioFault(kind="kill", target="relay", at_s=8, share=1.0, for_s=1),
            ScenarioFault(kind="kill", target="leader", at_s=25, for_s=5),
        ),
        events=(
            ScenarioEvent("e", at_s=45, deadline_s=5, hold_s=3, drop_mw=0.05, expect="accept"),
        ),
        duration_s=54,
    )
    assert event.baseline_mw == pytest.approx(0.3845, rel=0.01)
