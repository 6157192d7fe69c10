"""A limit may stand for years, so learning, measuring and saving go on under it."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import DAY_S, LiveSite
from tests.control.metering.test_phantom_loads import change_leader
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.metering import draw_turns
from wattlease.control.metering.ordinary import STALE_S
from wattlease.control.power.long_limits import LONG_S
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.record import CheckpointAck
from wattlease_lab.scenario.schema import JobGroup

pytestmark = pytest.mark.slow
UNDERSTATED = replace(WORK, name="odd", busy_w=5000, true_busy_w=6800)


class LimitedSite(LiveSite):
    def __init__(self, *jobs, servers=24):
        super().__init__(servers, workloads=(WORK, UNDERSTATED), jobs=jobs)

    def hold_by_an_event(self, limit_kw):
        answer = self.event("long", 10, hold_s=DAY_S / 2, limit_mw=limit_kw / 1e3)
        assert answer.result == "accepted", answer.reason
        self.limit_w, self.due_s = limit_kw * 1e3, self.seconds(answer.due)
        self.wait(10 + LONG_S)

    def stand(self, limit_kw):
        answer = self.ask(api.BookStandingLimit(StandingLimitRequest("feed", limit_kw / 1e3, 10)))
        assert answer.result == "accepted", answer.reason
        self.ask(api.SetLimit("feed", 1, limit_kw / 1e3))
        self.limit_w, self.due_s = limit_kw * 1e3, self.world.t_s + 10
        self.wait(15)

    def assert_under_the_limit(self):
        power_w = np.array([x.site_w for x in self.cluster.samples if x.t_s > self.due_s])
        assert power_w.max() <= 1.03 * self.limit_w and power_w.mean() <= self.limit_w
        assert self.cluster.envelope_oracle.findings == self.cluster.load_oracle.findings == []

    def start(self, name, workload, weight=2, **spec):
        self.ask(api.SubmitJob(name, JobSpec(workload, weight=weight, **spec)))
        self.wait(60)
        job = self.leader.ledger.job_named[name]
        return job, self.leader.allocations.servers_of[job.number]


@pytest.mark.parametrize("limit_kw", [105, 150])
def test_a_new_job_has_its_draw_learned_and_counts_with_its_throttle(limit_kw):
    live = LimitedSite(JobGroup("work", 21, pause="default"))
    live.stand(limit_kw)
    _, servers = live.start("new", "odd")
    assert live.snapshot().likely.high_w[servers] == pytest.approx(6800, rel=0.02)
    assert live.snapshot().throttles[servers].all()
    assert not live.snapshot().turns.uncapped[servers].any()
    live.assert_under_the_limit()


@pytest.mark.parametrize(("limit_kw", "weight"), [(100, 2), (122, 1)])
def test_a_gang_too_large_to_be_uncapped_is_launched_and_counted_under_its_cap(limit_kw, weight):
    live = LimitedSite(JobGroup("work", 18))
    live.stand(limit_kw)
    _, servers = live.start("gang", "work", weight, servers=6, pause="freeze")
    assert not live.snapshot().measured[servers].any()
    assert live.snapshot().throttles[servers].all()
    live.assert_under_the_limit()


def test_a_job_that_has_grown_is_noticed_and_no_floor_is_put_at_risk(monkeypatch):
    monkeypatch.setattr(draw_turns, "AGAIN_S", 30)
    live = LimitedSite(JobGroup("work", 4), JobGroup("work", 4, pausable=False), servers=8)
    refusal = live.ask(api.BookStandingLimit(StandingLimitRequest("low", 0.001, 10)))
    live.ask(api.BookStandingLimit(StandingLimitRequest("feed", refusal.feasible_floor_mw, 10)))
    assert live.ask(api.SetLimit("feed", 1, 0.055)).result == "accepted"
    for _ in range(35):
        live.wait(1)
        assert not live.status().at_risk
    live.cluster.plant.physics.load(0, replace(WORK, busy_w=7000), 0.0)
    live.wait(130)
    assert live.power_mw() * 1e6 == pytest.approx(7 * WORK.busy_w + 7000, abs=400)


def test_caps_are_timed_though_the_first_jobs_come_under_a_limit():
    live = LimitedSite(servers=12)
    live.stand(62)
    assert not live.leader.ledger.state.cap_speeds
    for number in range(12):
        live.submit(f"job{number}")
    live.wait(90)
    assert live.leader.ledger.state.cap_speeds
    live.assert_under_the_limit()


def test_a_limit_that_the_jobs_cannot_reach_caps_none_of_them():
    live = LimitedSite(JobGroup("work", 6), servers=8)
    assert live.event("far", 10, hold_s=DAY_S / 2, limit_mw=0.06).result == "accepted"
    live.start("new", "odd")
    snapshot = live.snapshot()
    assert snapshot.cap_w[snapshot.has_job].tolist() == [GPU.peak_w] * 7
    assert live.power_mw() * 1e6 == pytest.approx(6 * WORK.busy_w + 6800 + GPU.idle_w)


@pytest.mark.parametrize("how", [LimitedSite.stand, LimitedSite.hold_by_an_event])
def test_throttled_jobs_save_on_time(how):
    live = LimitedSite(
        JobGroup("work", 24, pause="default", checkpoint_every_s=120, checkpoint_gb=1)
    )
    how(live, 90)
    live.wait(60)
    since_s = live.world.t_s
    live.wait(145)
    assert (live.cluster.plant.throttles() < 1).sum() > 6
    acks = [x for x in live.cluster.history if isinstance(x, CheckpointAck) and x.t_s > since_s]
    assert len({x.job for x in acks}) == 24
    live.assert_under_the_limit()


def test_a_frozen_gang_that_cannot_fit_under_the_limit_pauses_no_other_job_for_its_save():
    gang = JobGroup("work", 1, nodes=14, checkpoint_every_s=60, checkpoint_gb=1)
    live = LimitedSite(gang, JobGroup("work", 10, weight=20))
    live.stand(70)
    change_leader(live)
    live.wait(90)
    assert live.snapshot().run.sum() == 10
    live.assert_under_the_limit()


def test_a_baseline_moves_on_under_a_standing_limit_that_never_lets_go():
    live = LimitedSite(JobGroup("work", 8), servers=8)
    live.wait(10)
    live.stand(43)
    assert live.status().baseline_mw * 1e6 == pytest.approx(8 * WORK.busy_w, rel=0.01)
    live.world.skip(STALE_S)
    for _ in range(2):
        live.wait(25)
        assert live.status().baseline_mw == pytest.approx(live.power_mw(), rel=0.03)
        change_leader(live)

    live.assert_kept(live.event("drop", 10, hold_s=10, drop_mw=0.004))
    live.wait(60)
    assert live.ask(api.GetTrace("drop")).complete and not live.leader.history.held.any()


def test_a_standing_limit_that_the_load_has_fallen_under_holds_no_baseline():
    live = LimitedSite(JobGroup("work", 8), servers=8)
    live.stand(43)
    live.end_jobs(4)
    live.wait(40)
    assert live.status().baseline_mw == pytest.approx(live.power_mw(), rel=0.01)


def test_seconds_in_which_lapsed_leases_do_a_limits_work_are_in_no_baseline():
    live = LimitedSite(JobGroup("work", 12), servers=12)
    free_mw = live.status().baseline_mw
    live.stand(66)
    for relay in live.cluster.relays:
        relay.kill()
    live.wait(20)
    assert live.power_mw() < 0.06
    for relay in live.cluster.relays:
        relay.revive()
    live.wait(15)
    answer = live.event("drop", 10, drop_mw=0.02)
    assert answer.result == "accepted", answer.reason
    assert answer.baseline_mw == pytest.approx(free_mw, rel=0.01)
