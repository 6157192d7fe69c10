"""Offers rest on stops that have been measured, and nobody says which programs give nothing."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.metering.test_reports import ask
from tests.lab.backends.simulated.sites import GPU, WORK, accepted, offer, play, site
from wattlease.cli.stop_text import stop_summary
from wattlease.control.metering.tries import AGAIN_S, PROMPT_TRIES
from wattlease.control.servers.stop_profiles import StopProfiles
from wattlease.ledger.stops import KEPT_STOPS, StopSample, add_samples
from wattlease.model import api, views
from wattlease.model.jobs import JobSpec
from wattlease.model.stop_curves import NO_FALL, READ_EVERY_S, StopMeasure
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup

SERVERS = 40
LAYOUT = {"ramp_mw_per_s": 0.1}


def scenario(pause="default", queue_s=0.0, paused_w=None, **tables):
    workload = replace(WORK, true_queue_s=queue_s)
    jobs = (JobGroup("work", SERVERS, pause=pause),)
    made = site(SERVERS, layout=LAYOUT, **({"workloads": (workload,), "jobs": jobs} | tables))
    return replace(made, server_types=(replace(GPU, count=SERVERS, true_paused_w=paused_w),))


def started(for_s, **terms):
    run = Run(SimPlan(scenario(**terms)))
    run.world.run_for(for_s)
    return run


def stops(run):
    return ask(run, api.GetStatus(), views.Status).stops


def firm_mw(run):
    return ask(run, api.GetOffer(), views.Offer).firm[0].firm_mw


def test_slices_are_held_back_until_they_are_measured():
    run = started(4)
    [before] = stops(run)
    assert (before.samples, before.lag_s) == (0, None)
    # Three quarters of what a server draws above idle at its lowest cap, less the slices' edges.
    assert before.held_back_mw == pytest.approx(SERVERS * 3500 * 0.715 / 1e6, rel=0.02)
    assert "hold back" in stop_summary([before])
    assert firm_mw(run) < 0.01
    run.world.run_for(20)
    [after] = stops(run)
    assert (after.lag_s, after.left, after.held_back_mw) == (0, 0, 0)
    assert after.jobs_measured == SERVERS
    assert firm_mw(run) > 0.1


def test_freezes_are_held_back_until_they_are_measured():
    run = started(4, pause="freeze")
    assert stops(run)[0].samples == 0
    assert firm_mw(run) < 0.01
    run.world.run_for(20)
    assert stops(run)[0].jobs_measured == SERVERS
    assert firm_mw(run) > 0.15


@pytest.mark.parametrize("after_s", [4, 30])
def test_an_offer_is_kept_though_a_large_new_job_goes_on_drawing_when_frozen(after_s):
    live = LiveSite(jobs=(JobGroup("work", 12),))
    live.cluster.plant.physics._paused_w[~live.snapshot().has_job] = 4000
    live.submit("odd", servers=8, pause="freeze")
    live.wait(after_s)
    event = live.take_offer("e", 10, hold_s=10)
    live.wait(15)
    assert live.power_mw() <= event.target_mw


@pytest.mark.parametrize("pause", ["slice", "freeze"])
def test_a_large_new_job_is_held_back_only_until_it_has_been_measured(pause):
    live = LiveSite(SERVERS, layout=LAYOUT, jobs=(JobGroup("work", 30, pause=pause),))
    live.submit("large", servers=4, pause=pause)
    live.wait(3)
    assert live.status().stops[0].held_back_mw > 0
    live.wait(25)
    assert live.status().stops[0].held_back_mw == 0


def test_a_gang_with_long_steps_holds_up_no_other_kinds_sample():
    steps = JobGroup("work", 1, 9, pause="step", pause_s=3000)
    run = started(40, jobs=(steps, JobGroup("work", 30, pause="default")))
    assert {each.pause: each.samples > 0 for each in stops(run)} == {"freeze": False, "slice": True}


def test_a_new_leader_knows_what_was_measured_and_stops_nothing_again():
    run = started(25, queue_s=0.3, paused_w=1650)
    [before] = stops(run)
    assert 0.3 <= before.lag_s <= 0.3 + READ_EVERY_S
    assert before.left == pytest.approx(500 / 4950, abs=0.01)
    run.cluster.leader().kill()
    seen = len(run.cluster.samples)
    run.world.run_for(15)
    assert stops(run) == [before]
    assert not any(sample.paused_servers for sample in run.cluster.samples[seen:])


def test_a_failover_in_the_first_probe_only_delays_the_sample(monkeypatch):
    monkeypatch.setitem(LAYOUT, "ramp_mw_per_s", 1.0)  # So the successor resumes them all at once.
    run = started(1)
    while not run.cluster.samples[-1].paused_servers:
        run.world.run_for(0.1)
    run.world.run_for(0.2)
    run.cluster.leader().kill()
    run.world.run_for(40)
    assert firm_mw(run) > 0.1


@pytest.mark.parametrize("pause", ["default", "freeze"])
@pytest.mark.parametrize("terms", [{"queue_s": 0.3}, {"queue_s": 3}, {"paused_w": 2200}])
def test_the_whole_offer_is_kept_when_stops_are_worse_than_rated(pause, terms):
    figures = play(scenario(pause, events=(offer("e", 20, 1, 20),), **terms))
    share = accepted(figures).get("e-offer", 0)
    # With no stop in time, the offer is what caps take in 0.3 s of their 2.
    assert share < 0.15 * (1 - 4650 / 6100) if terms.get("queue_s") == 3 else share > 0.3


def test_a_workload_that_gives_nothing_is_capped_while_the_other_is_sliced():
    workloads = WORK, replace(WORK, name="queued", true_queue_s=3)
    jobs = tuple(JobGroup(each.name, SERVERS // 2, pause="default") for each in workloads)
    run = started(30, workloads=workloads, jobs=jobs)
    request = api.EventRequest("e", 10, 60, drop_mw=0.08)
    assert ask(run, api.SubmitEvent(request), views.EventView).result == "accepted"
    run.world.run_for(30)
    snapshot = run.cluster.leader().core.leader.seen()[0]
    assert set(snapshot.allocations.workload[~snapshot.run].tolist()) == {0}
    work, queued = stops(run)
    assert queued.giving_nothing == queued.jobs == work.jobs_measured


def samples(*measures):
    return [StopSample(job, measure) for job, measure in enumerate(measures)]


def test_the_log_keeps_the_newest_samples_and_one_for_each_job():
    kept = {}
    add_samples(kept, {"kind": samples(*[StopMeasure()] * (KEPT_STOPS + 5))}, {})
    add_samples(kept, {"kind": [StopSample(10, NO_FALL)]}, {})
    assert [each.job for each in kept["kind"]] == [*range(5, 10), *range(11, KEPT_STOPS + 5), 10]


def test_a_site_is_not_steady_between_a_jobs_start_and_its_first_probe():
    run = started(8, jobs=())
    ask(run, api.SubmitJob("new", JobSpec("work", pause="freeze")), views.JobView)
    run.world.run_for(1)
    for _ in range(150):
        run.world.run_for(0.1)
        if run.cluster.samples[-1].paused_servers:
            return
        assert not ask(run, api.GetStatus(), views.Status).steady
    pytest.fail("it was never tried")


def joined_by_jobs_that_draw_when_frozen(servers, count):
    live = LiveSite(servers, jobs=(JobGroup("work", servers - count),), layout=LAYOUT)
    live.cluster.plant.physics._paused_w[~live.snapshot().has_job] = 4000
    live.ask_together(
        [api.SubmitJob(f"odd{n}", JobSpec("work", pause="freeze")) for n in range(count)]
    )
    live.wait(30)
    return live


@pytest.mark.parametrize(("servers", "count"), [(20, 8), (60, 24)])
def test_many_small_jobs_that_come_later_count_by_their_own_stops(servers, count):
    live = joined_by_jobs_that_draw_when_frozen(servers, count)
    event = live.take_offer("e", 10, hold_s=10)
    live.wait(15)
    assert live.power_mw() <= 1.03 * event.target_mw


@pytest.mark.parametrize("pause", ["slice", "freeze"])
def test_an_offer_is_kept_though_many_jobs_that_have_just_started_go_on_drawing_when_stopped(pause):
    live = LiveSite(jobs=(JobGroup("work", 12, pause=pause),))
    live.cluster.plant.physics._paused_w[~live.snapshot().has_job] = 4000
    for number in range(8):
        live.submit(f"odd{number}", pause=pause)
    live.wait(4)
    event = live.take_offer("e", 10, hold_s=10)
    live.wait(15)
    assert live.power_mw() <= 1.03 * event.target_mw


@pytest.mark.parametrize("seed", range(3))
def test_a_rare_program_that_gives_nothing_is_found_before_it_is_offered(seed):
    run = Run(SimPlan(scenario("freeze", seed=seed)))
    run.cluster.plant.physics._paused_w[::10] = WORK.busy_w
    run.world.run_for(35)
    [seen] = stops(run)
    assert (seen.jobs_measured, seen.giving_nothing) == (SERVERS, SERVERS // 10)


def pauses_begun(samples):
    return int(np.diff([x.paused_servers for x in samples], prepend=0).clip(0).sum())


def test_a_job_is_paused_once_however_long_it_runs_and_whoever_leads():
    run = started(40, pause="freeze", jobs=(JobGroup("work", 5),))
    run.cluster.leader().kill()
    run.world.run_for(AGAIN_S / 4)
    assert pauses_begun(run.cluster.samples) == 5


def losing_answers(run, count):
    """Of the first three servers, which have the gang."""
    prober = run.cluster.leader().core.leader.probes.stops
    answered, lost = prober.answered, []

    def lose_the_first(server, reply):
        if len({*lost, reply.challenge}) <= count and server < 3:
            lost.append(reply.challenge)
            reply = replace(reply, measure=None)
        answered(server, reply)

    prober.answered = lose_the_first
    return lost


def test_a_job_whose_stop_could_not_be_read_is_tried_again():
    run = started(2, jobs=(JobGroup("work", 37), JobGroup("work", 1, 3)))
    lost = losing_answers(run, 1)
    run.world.run_for(30)
    assert lost
    assert stops(run)[0].jobs_measured == 38


def test_one_that_never_can_be_is_left_in_peace_and_only_capped():
    run = started(2, jobs=(JobGroup("work", 1, 3),))
    lost = losing_answers(run, 99)
    run.world.run_for(90)
    assert len(set(lost)) == PROMPT_TRIES
    assert ask(run, api.GetStatus(), views.Status).steady
    assert stops(run)[0].held_back_mw > 0


def test_a_width_that_a_slow_meter_cut_short_does_not_cancel_a_long_one():
    own = np.array([(0, 0, -0.23), (0, 0, 0.2)]).T
    profiles = StopProfiles(LiveSite(1).cluster.site, np.ones(2, bool), own)
    assert profiles.by_job[2].tolist() == [0, 0.2]


def test_jobs_are_measured_under_a_limit_that_takes_nothing_from_them():
    live = LiveSite(jobs=(JobGroup("work", 10),))
    assert live.event("far over", 10, hold_s=3600, limit_mw=1).result == "accepted"
    live.wait(15)
    live.submit("new", pause="freeze")
    live.wait(20)
    assert live.status().stops[0].jobs_measured == 11


def test_jobs_that_keep_arriving_do_not_keep_each_other_from_being_measured():
    live = LiveSite(SERVERS, layout=LAYOUT, jobs=(JobGroup("work", 2, pause="slice"),))
    for number in range(30):
        live.submit(f"new{number}", pause="slice")
        live.wait(1.5)
    assert live.status().stops[0].jobs_measured >= 20


def test_a_probe_is_not_said_to_keep_a_limit():
    run, said = started(2), set()
    for _ in range(30):
        run.world.run_for(0.5)
        said.add(run.cluster.leader().core.leader.governor.doing.split(":")[0])
    assert "measuring what stops and caps give" in said
    assert "to keep a limit" not in said


def with_meter(lag_s, queue_s):
    made = scenario("freeze", queue_s, jobs=(JobGroup("work", 4), JobGroup("work", 1, 3)))
    return Run(SimPlan(replace(made, physics=replace(made.physics, true_meter_lag_s=lag_s))))


def lags_s(run):
    return [job.stop.lag_s for job in run.cluster.leader().core.leader.ledger.state.jobs.values()]


@pytest.mark.parametrize("queue_s", [0, 0.4, 3])
@pytest.mark.parametrize("meter_lag_s", [0.0, 0.2, 0.4, 0.5])
def test_a_meter_that_is_quicker_than_rated_hides_none_of_a_freezes_lag(meter_lag_s, queue_s):
    run = with_meter(meter_lag_s, queue_s)
    run.world.run_for(30)
    assert lags_s(run) == pytest.approx([queue_s] * 5, abs=READ_EVERY_S)


def test_a_freeze_is_measured_again_if_its_leader_is_lost_before_the_meter_is_timed():
    run = with_meter(0.0, 0.4)
    run.world.run_for(1)
    for paused in (False, True):
        while bool(run.cluster.samples[-1].paused_servers) == paused:
            run.world.run_for(0.01)
    run.cluster.leader().kill()
    run.world.run_for(40)
    assert lags_s(run) == pytest.approx([0.4] * 5, abs=READ_EVERY_S)
