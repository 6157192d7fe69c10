"""Offers rest on stops that have been measured, and nobody says which programs give nothing."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.metering.test_reports import ask
from tests.lab.backends.simulated.sites import GPU, WORK, accepted, offer, play, site
from wattlease.cli.stop_text import stop_summary
from wattlease.control.fleet.stop_profiles import expected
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
    assert 4 <= after.jobs_measured < 12
    assert firm_mw(run) > 0.1


def test_freezes_are_held_back_until_they_are_measured():
    run = started(4, pause="freeze")
    assert stops(run)[0].samples == 0
    assert firm_mw(run) < 0.01
    run.world.run_for(20)
    assert stops(run)[0].samples >= 4
    assert firm_mw(run) > 0.15


@pytest.mark.parametrize("pause", ["default", "freeze"])
def test_the_largest_job_of_a_kind_is_in_its_first_sample(pause):
    run = started(25, jobs=(JobGroup("work", 37, pause=pause), JobGroup("work", 1, 3, pause=pause)))
    allocations = run.cluster.leader().core.leader.allocations
    assert allocations.stops.own[allocations.gangs.size.argmax()]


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


def test_a_gang_whose_stop_could_not_be_read_is_tried_again_before_its_kind_is_offered():
    run = started(2, jobs=(JobGroup("work", 37), JobGroup("work", 1, 3)))
    prober = run.cluster.leader().core.leader.prober
    answered, lost = prober.answered, []

    def lose_the_first(server, reply):
        if not lost and server < 3:
            lost.append(reply := replace(reply, measure=None))
        answered(server, reply)

    prober.answered = lose_the_first
    run.world.run_for(30)
    allocations = run.cluster.leader().core.leader.allocations
    assert lost
    assert allocations.stops.own[allocations.gangs.size.argmax()]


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
    before, _ = stops(run)
    request = api.EventRequest("e", 10, 60, drop_mw=0.08)
    assert ask(run, api.SubmitEvent(request), views.EventView).result == "accepted"
    run.world.run_for(30)
    snapshot = run.cluster.leader().core.leader.seen()[0]
    assert set(snapshot.allocations.workload[~snapshot.run].tolist()) == {0}
    work, queued = stops(run)
    assert queued.giving_nothing == queued.samples > 0
    assert snapshot.allocations.stops.own[snapshot.gangs.row[~snapshot.run]].all()
    assert work.jobs_measured > before.jobs_measured


@pytest.mark.full
def test_a_few_more_jobs_are_measured_every_ten_minutes():
    run = started(30, jobs=(JobGroup("work", 14, pause="default"),))
    [before] = stops(run)
    run.world.run_for(560)
    assert stops(run) == [before]
    run.world.run_for(25)
    assert stops(run)[0].jobs_measured == before.jobs_measured + 1


def samples(*measures):
    return [StopSample(job, measure) for job, measure in enumerate(measures)]


def test_jobs_that_were_not_tried_count_worse_than_a_mixed_sample_and_no_worse_than_its_worst():
    mixed = samples(*[StopMeasure()] * 30, *[StopMeasure(0.4, 0.1, 0.4)] * 10)
    many, one = expected(mixed, 1000), expected(mixed, 1)
    assert many.values == pytest.approx((0.4, 0.046, 0.185), abs=0.002)
    assert one == StopMeasure(0.4, 0.1, 0.4)


def test_a_program_that_gives_nothing_widens_the_slices_and_does_not_delay_the_rest():
    figure = expected(samples(*[StopMeasure()] * 63, NO_FALL), 1000)
    assert figure.lag_s == 0
    assert figure.overrun_s > NO_FALL.overrun_s / 64
    assert expected(samples(NO_FALL), 1000) == NO_FALL


def test_noise_in_a_few_widths_is_no_overrun_and_many_samples_show_a_small_one():
    widths_s = [0.03, -0.02, 0.01, 0.0]
    assert expected(samples(*(StopMeasure(0, 0, x) for x in widths_s)), 1000).overrun_s == 0
    wider = samples(*(StopMeasure(0, 0, x + 0.01) for x in widths_s * 16))
    assert expected(wider, 1000).overrun_s > 0.015


def test_widths_that_a_slow_meter_cut_short_do_not_cancel_the_long_ones():
    mixed = samples(*(StopMeasure(0, 0, x) for x in (-0.23, 0.2) * 32))
    assert expected(mixed, 1000).overrun_s > 0.1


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
def test_many_small_jobs_that_come_later_get_a_sample_of_their_own(servers, count):
    live = joined_by_jobs_that_draw_when_frozen(servers, count)
    event = live.take_offer("e", 10, hold_s=10)
    live.wait(15)
    assert live.power_mw() <= 1.03 * event.target_mw


def test_a_small_site_does_not_pause_every_job_that_comes():
    live = joined_by_jobs_that_draw_when_frozen(20, 8)
    live.end_jobs(8)
    for number in range(8):
        live.submit(f"next{number}", pause="freeze")
    since_s = live.world.t_s
    live.wait(30)
    assert live.status().jobs["running"] == 20
    assert not any(x.paused_servers for x in live.cluster.samples if x.t_s > since_s)
