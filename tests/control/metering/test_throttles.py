"""Offers rest on throttles that have been timed, and nobody says which of them give nothing."""

from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.metering.test_reports import ask
from tests.control.settling import settle
from tests.lab.backends.simulated.sites import GPU, WORK, accepted, offer, play, site
from wattlease.agent.throttle_timer import EARLY_POLL_S, ThrottleTimer
from wattlease.cli.throttle_text import throttle_summary
from wattlease.control.metering import throttle_probes
from wattlease.control.metering.throttle_speeds import LEAST_SAMPLES
from wattlease.control.metering.tries import PROMPT_TRIES
from wattlease.model import api, views
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.local.sandbox import small_scenario
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.plant import board
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

SERVERS = 40
LAYOUT = {"ramp_mw_per_s": 0.1}
CAPS_MW = SERVERS * (WORK.busy_w - GPU.min_cap_w) / 1e6
"""All that caps can give."""


def scenario(pause="default", queue_s=0.0, paused_w=None, settle_s=None, **tables):
    kind = replace(GPU, count=SERVERS, true_paused_w=paused_w)
    defaults = {
        "layout": LAYOUT,
        "server_types": (kind,),
        "workloads": (replace(WORK, true_queue_s=queue_s),),
        "jobs": (JobGroup("work", SERVERS, pause=pause),),
        "physics": PhysicsSettings(true_pause_settle_s=settle_s),
    }
    return site(SERVERS, **defaults | tables)


def started(for_s, **terms):
    run = Run(SimPlan(scenario(**terms)))
    run.world.run_for(for_s)
    return run


def throttles(run):
    return ask(run, api.GetStatus(), views.Status).throttles


def throttled(cluster):
    return cluster.plant.throttles() < 1


def probes_during(run, for_s):
    """How many servers each one throttled."""
    counts = [0]
    for _ in range(int(for_s / 0.5)):
        run.world.run_for(0.5)
        counts.append(int(run.cluster.leader().core.leader.probes.throttles.throttled.sum()))
    return [now for was, now in pairwise(counts) if now and not was]


def firm_mw(run):
    """In ten seconds."""
    return ask(run, api.GetOffer(), views.Offer).firm[2].firm_mw


@pytest.mark.parametrize(("pause", "least_share"), [("default", 0.25), ("freeze", 0.1)])
def test_an_untimed_type_gives_only_its_caps_and_the_offer_says_so(pause, least_share):
    run = started(4, pause=pause)
    before = ask(run, api.GetOffer(), views.Offer)
    [untimed] = before.throttles
    assert (untimed.servers, untimed.lag_s, untimed.left) == (SERVERS, None, None)
    gives_w = (GPU.min_cap_w - GPU.idle_w) * (1 - least_share)
    assert untimed.held_back_mw == pytest.approx(SERVERS * gives_w / 1e6, rel=0.01)
    assert "not yet measured" in (said := throttle_summary([untimed])) and "held back" in said
    assert before.firm[0].firm_mw < 0.01 and before.firm[2].firm_mw < CAPS_MW
    run.world.run_for(20)
    after = ask(run, api.GetOffer(), views.Offer)
    assert throttle_summary(after.throttles) == "gpu: as rated"
    settle(run.world, run.cluster)  # The probe has lowered the baseline.
    quick = ask(run, api.GetOffer(), views.Offer).firm[0]
    assert quick.firm_mw > (0.1 if pause == "default" else 0.15)


def test_a_new_job_on_a_timed_type_is_not_held_back_or_tried():
    live = LiveSite(SERVERS, layout=LAYOUT, jobs=(JobGroup("work", 30, pause="slice"),))
    live.submit("large", servers=4, pause="slice")
    for _ in range(50):
        live.wait(0.5)
        assert not throttled(live.cluster).any()
    [seen] = live.status().throttles
    assert (seen.servers, seen.held_back_mw) == (34, 0)


@pytest.mark.parametrize("meter_lag_s", [None, 0.0, 0.2, 0.4])
@pytest.mark.parametrize("settle_s", [0.6, 1.5])
def test_a_slow_throttle_is_found_and_the_whole_offer_is_then_kept(settle_s, meter_lag_s):
    """A meter that is quicker than rated must hide none of the lag."""
    physics = PhysicsSettings(true_pause_settle_s=settle_s, true_meter_lag_s=meter_lag_s)
    jobs = (JobGroup("work", SERVERS, pause="default"),)
    live = LiveSite(SERVERS, layout=LAYOUT, jobs=jobs, physics=physics)
    [seen] = live.status().throttles
    assert 0.9 * settle_s - EARLY_POLL_S <= physics.pause_settle_s + seen.lag_s <= 2 * settle_s
    live.assert_kept(live.take_offer("e", 1, hold_s=10))


@pytest.mark.parametrize("deadline_s", [1, 10])
@pytest.mark.parametrize("left", [0.2, 0.6])
def test_a_weak_throttle_is_found_and_the_whole_offer_is_then_kept(left, deadline_s):
    live = LiveSite(SERVERS, layout=LAYOUT, jobs=())
    live.ask_together([api.SubmitJob(f"job{n}", JobSpec("work")) for n in range(SERVERS)])
    for _ in range(40):  # A launch resets it.
        live.cluster.plant.physics.unslowed[:] = left
        live.wait(0.5)
    live.settle()
    [seen] = live.status().throttles
    assert seen.left == (pytest.approx(left, abs=0.04) if left < 0.4 else 1)
    live.assert_kept(live.take_offer("e", deadline_s, hold_s=10))


def test_a_type_with_no_throttle_is_only_capped_while_the_other_is_throttled():
    kinds = replace(GPU, count=20), replace(GPU, name="old", count=20, true_throttle=False)
    workloads = WORK, replace(WORK, name="older", server_type="old")
    jobs = tuple(JobGroup(each.name, 20, pause="default") for each in workloads)
    live = LiveSite(SERVERS, layout=LAYOUT, server_types=kinds, workloads=workloads, jobs=jobs)
    good, old = live.status().throttles
    assert (good.left, good.held_back_mw, old.left) == (0, 0, 1) and old.held_back_mw > 0.05
    assert "gave too little" in throttle_summary([old])
    event = live.take_offer("e", 10, hold_s=15)
    assert event.baseline_mw - event.target_mw > CAPS_MW + 0.03
    live.wait(15)
    view = live.snapshot()
    assert set(view.inventory.type[view.throttled].tolist()) == {0}
    live.assert_kept(event)


@pytest.mark.parametrize("pause", ["default", "freeze"])
@pytest.mark.parametrize("terms", [{"queue_s": 0.3}, {"queue_s": 3}, {"paused_w": 2200}])
def test_the_whole_offer_is_kept_when_stops_are_worse_than_rated(pause, terms):
    figures = play(scenario(pause, events=(offer("e", 20, 1, 20),), **terms))
    assert accepted(figures)["e-offer"] > 0.3


@pytest.mark.parametrize("after_s", [4, 30])
@pytest.mark.parametrize(("count", "servers"), [(1, 8), (8, 1)])
def test_an_offer_is_kept_though_new_jobs_go_on_drawing_when_frozen(count, servers, after_s):
    live = LiveSite(jobs=(JobGroup("work", 12),))
    live.cluster.plant.physics._paused_w[~live.snapshot().has_job] = 4000
    for number in range(count):
        live.submit(f"odd{number}", servers=servers, pause="freeze")
    live.wait(after_s)
    event = live.take_offer("e", 10, hold_s=10)
    live.wait(15)
    assert live.power_mw() <= event.target_mw


@pytest.mark.parametrize("seed", range(3))
def test_an_offer_is_kept_though_a_rare_program_gives_nothing_when_frozen(seed):
    live = LiveSite(SERVERS, seed=seed, layout=LAYOUT)
    live.cluster.plant.physics._paused_w[::10] = WORK.busy_w
    live.assert_kept(live.take_offer("e", 10, hold_s=15))


def test_a_new_leader_knows_what_was_found_and_throttles_nothing_again():
    run = started(25, settle_s=0.6)
    [before] = throttles(run)
    assert before.lag_s > 0.3
    run.cluster.leader().kill()
    for _ in range(60):
        run.world.run_for(0.5)
        assert not throttled(run.cluster).any()
    assert throttles(run) == [before]


@pytest.mark.parametrize("after_s", [0.2, 2, 4.5])
def test_a_failover_in_the_first_probe_only_delays_the_finding(after_s):
    run = started(1, settle_s=0.6)
    while not throttled(run.cluster).any():
        run.world.run_for(0.1)
    run.world.run_for(after_s)
    run.cluster.leader().kill()
    run.world.run_for(40)
    [seen] = throttles(run)
    assert seen.lag_s == pytest.approx(0.4, abs=0.1) and firm_mw(run) > 0.1
    assert not throttled(run.cluster).any()


@pytest.mark.parametrize("pause", ["default", "freeze"])
def test_with_no_event_no_job_is_stopped_and_few_are_throttled_once(pause):
    run = started(2, pause=pause)
    [count] = probes_during(run, 90)
    assert count <= throttle_probes.MOST_SERVERS
    assert not any(sample.paused_servers for sample in run.cluster.samples)
    assert not throttled(run.cluster).any()


def test_a_type_that_never_can_be_timed_is_left_in_peace_and_only_capped(monkeypatch):
    monkeypatch.setattr(ThrottleTimer, "begin", lambda *_: None)
    run = started(2, jobs=(JobGroup("work", 1, 3),))
    assert len(probes_during(run, 90)) == PROMPT_TRIES
    assert ask(run, api.GetStatus(), views.Status).steady
    assert throttles(run)[0].held_back_mw > 0


@pytest.mark.parametrize("pause", ["default", "freeze"])
def test_a_type_that_loses_its_throttle_is_found_out_and_so_is_its_repair(pause, monkeypatch):
    monkeypatch.setattr(throttle_probes, "AGAIN_S", 60.0)
    live = LiveSite(jobs=(JobGroup("work", 20, pause=pause),))
    before_mw = live.event("before", 10, drop_mw=99).feasible_mw
    fail_rate = live.cluster.plant._reals[board.THROTTLE_FAIL_RATE]
    live.wait(1)
    fail_rate[:] = 1
    wait_until_left_is(live, 1)
    live.settle()
    event = live.take_offer("e", 10, hold_s=10)
    assert event.baseline_mw - event.target_mw < CAPS_MW / 2 < before_mw / 2
    live.assert_kept(event)
    fail_rate[:] = 0
    wait_until_left_is(live, 0)


@pytest.mark.parametrize("deadline_s", [1, 10])
@pytest.mark.parametrize(
    "after_s", [0.1, 1.5, 4.2], ids=["as it falls", "in the dip", "at its end"]
)
def test_a_whole_offer_is_kept_in_a_probe_that_loses_the_leader_and_a_server(
    after_s, deadline_s, monkeypatch
):
    """The audits begin once a site is steady, and end before its next probe."""
    monkeypatch.setattr(throttle_probes, "AGAIN_S", 60.0)
    live = LiveSite(SERVERS, jobs=(JobGroup("work", SERVERS, pause="default"),))
    while not (probed := throttled(live.cluster)).any():
        live.wait(0.05)
    live.wait(after_s)
    event = live.take_offer("e", deadline_s, hold_s=10)
    agent = live.cluster.servers[probed.argmax()].agent
    agent.kill()
    live.cluster.leader().kill()
    live.world.after(5, agent.revive)
    live.assert_kept(event)
    monkeypatch.undo()
    live.settle()
    assert not throttled(live.cluster).any()


def wait_until_left_is(live, left):
    until_s = live.world.t_s + 2 * throttle_probes.AGAIN_S
    while live.status().throttles[0].left != left:
        live.wait(1)
        assert live.world.t_s < until_s


def test_a_type_is_timed_under_a_limit_that_takes_nothing_from_its_jobs():
    live = LiveSite(jobs=())
    assert live.event("far over", 10, hold_s=3600, limit_mw=1).result == "accepted"
    live.wait(15)
    live.submit("new", pause="freeze")
    live.wait(30)
    assert live.status().throttles[0].left == 0


def test_jobs_that_keep_arriving_do_not_keep_their_type_from_being_timed():
    live = LiveSite(SERVERS, layout=LAYOUT, jobs=())
    for number in range(30):
        live.submit(f"new{number}", pause="slice")
        live.wait(1.5)
    assert live.status().throttles[0].left == 0


def test_a_probe_is_not_said_to_keep_a_limit():
    run, said = started(2), set()
    for _ in range(30):
        run.world.run_for(0.5)
        said.add(run.cluster.leader().core.leader.governor.doing.split(":")[0])
    assert any(each.startswith("measuring") for each in said)
    assert "to keep a limit" not in said


def test_a_type_is_timed_though_one_server_of_every_probe_tells_nothing(monkeypatch):
    begin, begun = ThrottleTimer.begin, []

    def all_but_each_sixth(timer, *terms):
        begun.append(timer)
        if len(begun) % 6 != 1:
            begin(timer, *terms)

    monkeypatch.setattr(ThrottleTimer, "begin", all_but_each_sixth)
    [view] = throttles(started(70, pause="freeze"))
    assert (view.lag_s, view.left) == (0, 0) and len(begun) <= throttle_probes.MOST_SERVERS


@pytest.mark.parametrize("seed", range(1, 9))
def test_every_server_of_a_probe_times_its_throttle(seed):
    """Some are raised from the timing of their caps just as it begins, and others have saved."""
    small = small_scenario()
    physics = replace(small.physics, cap_fail_rate=0, cap_stuck_share=0)
    layout = replace(small.site, ramp_mw_per_s=0.1)
    run = Run(
        SimPlan(replace(small, seed=seed, site=layout, physics=physics, jobs=small.jobs[:-1]))
    )
    probed, told = set(), set()
    for _ in range(80):
        run.world.run_for(0.5)
        if controller := run.cluster.leader():
            probed |= set(np.flatnonzero(throttled(run.cluster)))
            readings = controller.core.leader.server_table.readings
            told |= set(np.flatnonzero((readings["throttle_s"] >= 0) & (readings["term"] > 0)))
    assert probed == told and len(told) >= LEAST_SAMPLES


def site_of_shallow_jobs(least_run, left=0.0, seed=1):
    live = LiveSite(SERVERS, seed=seed, layout=LAYOUT, jobs=())
    spec = JobSpec("work", least_run=least_run)
    live.ask_together([api.SubmitJob(f"job{n}", spec) for n in range(SERVERS - 4)])
    for _ in range(60):  # A launch resets it.
        live.cluster.plant.physics.unslowed[:] = left
        assert live.cluster.plant.throttles().min() >= least_run
        live.wait(0.5)
    live.settle()
    return live


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("left", [0.0, 0.1])
@pytest.mark.parametrize("least_run", [0.65, 0.8])
def test_a_type_whose_jobs_allow_only_shallow_throttles_is_timed_with_caution(
    least_run, left, seed
):
    live = site_of_shallow_jobs(least_run, left, seed)
    assert left < live.status().throttles[0].left < left + 0.3
    live.assert_kept(live.take_offer("e", 10, hold_s=10))


def test_a_shallow_finding_adds_to_the_offer_and_gives_way_to_a_deep_one():
    live = site_of_shallow_jobs(0.7)
    assert live.event("e?", 10, drop_mw=99).feasible_mw > CAPS_MW
    assert not any(live.wait(0.5) or throttled(live.cluster).any() for _ in range(60))
    live.submit("deep", servers=4, pause="slice")
    live.wait(40)
    assert live.status().throttles[0].left == 0
