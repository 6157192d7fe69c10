"""Requests that the API lets through, however odd, never crash a real replica."""

from datetime import timedelta, timezone
from random import Random

import msgspec
import pytest

from wattlease.drill.scenario import JobGroup, Layout, Profile, Scenario, ServerGroup
from wattlease.model import api, views
from wattlease.sim.plan import Plan
from wattlease.sim.run import Run

SCENARIO = Scenario(
    name="odd",
    seed=1,
    duration_s=40,
    server_types=(
        ServerGroup("gpu", 10, idle_w=1150, min_cap_w=4650, peak_w=7400, boot_s=3),
        ServerGroup("cpu", 1, idle_w=300, min_cap_w=930, peak_w=1500, boot_s=3),
    ),
    site=Layout(halls=2, controllers=3, stores=3, ramp_mw_per_s=0.1, byte_scale=1e-12),
    workloads=(Profile("work", "gpu", 5900, slowdown=0.3), Profile("lone", "cpu", 900, slowdown=0)),
    jobs=(JobGroup("work", 1, nodes=2), JobGroup("work", 3, checkpoint_every_s=5)),
)
NAMES = ("job-1", "job-2", "a", "b", "c", " ", "é/\u202e%s{}", "x" * 200)
HALLS = (None, None, None, "0", "1", "nowhere")
TINY = 5e-324
REQUESTS = 300
VIEWS = {
    api.SubmitEvent: views.EventView,
    api.PreviewEvent: views.Preview,
    api.GetTrace: views.Trace,
    api.GetOffer: views.Offer,
    api.GetStatus: views.Status,
    api.GetPower: list[views.Sample],
    api.ListJobs: views.Page[views.JobView],
}


class Oddities:
    def __init__(self, run, rng):
        self._world, self._pick, self._rng = run.world, rng.choice, rng
        self._servers = [server.name for server in run.cluster.site.servers]

    def _name(self):
        return self._pick((*NAMES, f"n{self._rng.randrange(40)}", f"n{self._rng.randrange(40)}"))

    def _event(self):
        pick = self._pick
        ahead_s = pick((0, 0, 1e-6, -0.5, -9, 3, 30, -86_399, 365.9 * 86_400, -8e8, 2e10))
        start = self._world.calendar(ahead_s).astimezone(timezone(timedelta(hours=pick((0, -23)))))
        return {
            "id": self._name(),
            "deadline_s": pick((TINY, 1e-3, 0.7, 1, 3, 10, 14.1, 60, 700, 86_400)),
            "hold_s": pick((TINY, 1e-7, 0.1, 2, 2, 20, 604_800)),
            pick(("drop_mw", "limit_mw")): pick((TINY, 1e-9, 0.001, 0.01, 0.02, 0.03, 1e5)),
            "start": pick((None, start.isoformat())),
            "hall": pick(HALLS),
        }

    def _job(self):
        pick, external = self._pick, self._rng.random() < 0.2
        spec = {
            "workload": pick(("work", "work", "work", "lone", "none")),
            "servers": pick((1, 1, 1, 2, 5, 512)),
            "weight": pick((1e-6, 1, 1e9)),
            "pause": pick(("freeze", "step", "never")),
            "pause_s": pick((0, TINY, 1, 3600)),
            "checkpoint": "none" if external else pick(("none", "api", "api")),
            "checkpoint_gb": pick((0, TINY, 1, 1e6)),
            "checkpoint_every_s": pick((1, 1e9)),
            "external": "slurm:1" if external else None,
        }
        servers = [pick(self._servers)] if external else []
        return {"id": self._name(), "spec": spec, "servers": servers}

    def request(self):
        pick = self._pick
        fields = {
            "id": self._name(),
            "event": self._event(),
            "hall": pick(HALLS),
            "offset": pick((0, 1, 10**9)),
            "limit": pick((1, 1000)),
            "prefix": pick(("", "n", "é")),
            "seconds": pick((1, 900)),
            "affected": pick((True, False)),
            "rank": pick((0, 1, 511)),
            "workload": pick(("work", "lone", "none")),
            "servers": pick((1, 100_000)),
            "name": pick((*self._servers, "nobody")),
            "drain": pick((True, False, False)),
            "revision": pick((1, 2, 1000)),
            "occupied": [{"servers": [pick(self._servers)], "left_s": pick((None, 0, 60))}],
        }
        kinds = [it for it in api.Request.__args__ if it not in (api.AddMember, api.RemoveMember)]
        kind = pick((*kinds, *(api.SubmitEvent, api.SubmitJob, api.CancelEvent) * 3))
        fields = self._job() if kind is api.SubmitJob else fields
        chosen = {name: fields[name] for name in kind.__struct_fields__ if name in fields}
        return msgspec.convert(chosen, kind)


@pytest.mark.parametrize(
    "seed", [1, 2, 3, *(pytest.param(seed, marks=pytest.mark.full) for seed in range(4, 61))]
)
@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_odd_requests_are_answered_and_crash_nothing(seed):
    run, rng = Run(Plan(msgspec.structs.replace(SCENARIO, seed=seed))), Random(seed)
    oddities, outcomes = Oddities(run, rng), []

    def ask(left):
        if left:
            run.world.after(0.1, ask, left - bool(run.world.zero))
        if left and run.world.zero:
            controller, request = rng.choice(run.cluster.controllers), oddities.request()
            controller.call(
                controller.life,
                controller.request,
                request,
                lambda outcome: outcomes.append((type(request), outcome)),
            )
        if left == REQUESTS // 2:
            (leader := run.cluster.leader()).kill()
            leader.revive()

    for server in run.cluster.servers:
        # The lease oracle takes the adoption of an external job, which runs already, for a launch.
        server.oracle.rose = lambda _: None
    run.world.after(0, ask, REQUESTS)
    violations = run.play().violations
    assert run.world.t_s >= SCENARIO.duration_s, violations[0]
    assert [each.message for each in violations if each.rule in ("process", "instances")] == []
    answers = [(kind, outcome) for kind, outcome in outcomes if isinstance(outcome, bytes)]
    assert len(answers) > REQUESTS / 4
    # A NaN is sent as null, which no client can decode as a number.
    for kind, answer in answers:
        msgspec.json.decode(answer, type=VIEWS.get(kind, object))
