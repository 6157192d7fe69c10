"""Load ends, starts and dips at random around a booked drop. The plant's true power judges it."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup

MODEST = replace(WORK, name="modest", busy_w=3000, true_busy_w=WORK.busy_w)
"""It draws twice what it declares."""
SAVING_SERVERS = 4
STEP_S = 0.25
LOAD_ERROR = 0.02


class Booking:
    def __init__(self, seed):
        self.rng = rng = Random(seed)
        self.servers, self.story, self.started = rng.randint(10, 18), [], 0
        self.idles_to_save = rng.random() < 0.3
        every_s = rng.uniform(12, 25) if self.idles_to_save else 1e6
        gang = JobGroup("work", 1, SAVING_SERVERS, checkpoint_every_s=every_s, checkpoint_gb=1)
        rest = self.servers - SAVING_SERVERS
        others = JobGroup("work", rest, pausable=rng.random() < 0.6, checkpoint_every_s=1e6)
        self.live = LiveSite(self.servers, seed=seed, workloads=(WORK, MODEST), jobs=(gang, others))
        self.singles = [x.id for x in self.live.ask(api.ListJobs()).items if len(x.servers) == 1]
        self._idle_until_s = None
        self.story += ["a gang idles while it saves"] * self.idles_to_save

    def wait_until(self, at_s):
        live, physics = self.live, self.live.cluster.plant.physics
        while (left_s := at_s - live.world.t_s) > 1e-6:
            live.wait(min(left_s, STEP_S / 5 if self.idles_to_save else STEP_S))
            if self._idle_until_s is None and self.idles_to_save and physics.moving[0]:
                self._idle_until_s = live.world.t_s + 8
                self._gang_draws(GPU.idle_w)
            elif self._idle_until_s is not None and live.world.t_s > self._idle_until_s:
                self._idle_until_s = None
                self._gang_draws(WORK.busy_w)

    def _gang_draws(self, busy_w):
        for server in range(SAVING_SERVERS):
            self.live.cluster.plant.physics.load(server, replace(WORK, busy_w=busy_w), 0.0)

    def end_jobs(self):
        count = self.rng.choice((1, 2, len(self.singles)))
        for name in self.singles[:count]:
            self.live.ask(api.CancelJob(name))
        self.singles = self.singles[count:]
        return f"up to {count} jobs end"

    def replace_jobs(self):
        ended, workload = self.end_jobs(), self.rng.choice(("work", "modest", "modest"))
        for _ in range(self.rng.randint(1, 3)):
            self.started += 1
            spec = JobSpec(workload, pause=self.rng.choice(("freeze", "freeze", "never")))
            self.live.ask(api.SubmitJob(f"new{self.started}", spec))
        return f"{ended}, and {workload} ones are submitted"

    def lapse_every_lease(self):
        cut = self.live.cluster.network.cut
        cut.update(server.name for server in self.live.cluster.servers)
        self.live.world.after(self.start_s - 4 - self.live.world.t_s, cut.clear)
        return "every lease lapses"

    def fail_over(self):
        leader = self.live.cluster.leader()
        leader.kill()
        self.live.world.after(5, leader.revive)
        self.wait_until(self.live.world.t_s + 3)
        return "the leader dies"

    def play(self):
        live, rng = self.live, self.rng
        notice_s = rng.uniform(45, 60)
        self.start_s = live.world.t_s + notice_s
        terms = {"hold_s": 10, "notice_s": notice_s}
        offer_mw = live.event("?", 10, drop_mw=99, **terms).feasible_mw
        answer = live.event("e", 10, drop_mw=offer_mw * rng.choice((0.1, 0.5, 1)), **terms)
        assert answer.result == "accepted", answer.reason
        if rng.random() < 0.4:
            earlier = live.event("earlier", 5, hold_s=notice_s, drop_mw=0.001)
            self.story.append(f"an earlier event is {earlier.result}")
        changes = self.end_jobs, self.replace_jobs, self.fail_over
        for at_s in sorted(rng.uniform(22, notice_s - 6) for _ in range(rng.randint(0, 3)))[::-1]:
            self.wait_until(self.start_s - at_s)
            self.story.append(rng.choice(changes)())
        self.wait_until(self.start_s - 18)
        if rng.random() < 0.2:
            self.story.append(self.lapse_every_lease())
        self.wait_until(self.start_s)
        jobs = live.ask(api.ListJobs()).items
        busy = sum(job.spec.servers for job in jobs if job.state not in ("queued", "cancelled"))
        load_mw = (busy * WORK.busy_w + (self.servers - busy) * GPU.idle_w) / 1e6
        self.wait_until(self.start_s + 27)
        return set(self.faults(answer, load_mw))

    def faults(self, answer, load_mw):
        view = self.live.ask(api.GetEvent("e"))
        [owed] = view.targets
        window = (x for x in self.live.cluster.samples if 10.1 <= x.t_s - self.start_s <= 20)
        power_mw = np.array([x.site_w for x in window]) / 1e6

        def held(level_mw):
            return power_mw.max() <= 1.03 * level_mw and power_mw.mean() <= level_mw

        if not held(owed.target_mw):
            yield "missed"
        if held(answer.target_mw) and view.verdict != "kept":
            yield f"its stated target was held, and it reads {view.verdict}"
        true_mw = min(answer.target_mw, load_mw - answer.request.drop_mw)
        if owed.target_mw < true_mw - LOAD_ERROR * answer.baseline_mw:
            yield "more is owed than the true load explains"
        if view.targets != answer.targets:
            yield "its target moved"


@pytest.mark.parametrize(
    "seed", [pytest.param(seed, marks=[pytest.mark.full] * (seed > 2)) for seed in range(1, 41)]
)
def test_a_booked_drop_is_kept_whatever_its_load_does(seed):
    booking = Booking(seed)
    assert booking.play() == set(), booking.story
