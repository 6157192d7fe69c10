"""Requests that the API lets through, however odd, never crash a real replica."""

import socket
from datetime import UTC, datetime, timedelta
from itertools import chain
from random import Random

import msgspec
import pytest

from tests.audit.oddities import KINDS, OFTEN, ROUTED, Oddities
from tests.control.live import LiveSite
from tests.fleet.live import LiveFleet
from wattlease.api import ApiError, Client
from wattlease.api.routes import ROUTE_OF
from wattlease.model.api import (
    BookStandingLimit,
    Caller,
    GetLimitReport,
    GetStatus,
    PreviewEvent,
    SetLimit,
    ShareRequest,
    SubmitEvent,
)
from wattlease.replication.proposals import REQUEST_CRASHED
from wattlease_lab.backends.local.sandbox import Sandbox
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup, JobProfile, Scenario, ServerGroup, SiteLayout

SCENARIO = Scenario(
    name="odd",
    seed=1,
    duration_s=40,
    server_types=(
        ServerGroup("gpu", 10, idle_w=1150, min_cap_w=4650, peak_w=7400, boot_s=3),
        ServerGroup("cpu", 1, idle_w=300, min_cap_w=930, peak_w=1500, boot_s=3),
    ),
    site=SiteLayout(halls=2, controllers=3, stores=3, ramp_mw_per_s=0.1, byte_scale=1e-12),
    workloads=(
        JobProfile("work", "gpu", 5900, slowdown=0.3),
        JobProfile("lone", "cpu", 900, slowdown=0),
    ),
    jobs=(JobGroup("work", 1, nodes=2), JobGroup("work", 3, checkpoint_every_s=5)),
)
REQUESTS, SPARE = 300, 100
"""The spare ones are sent only while too few are answered, since a draw may be mostly refused."""
ANSWERS = REQUESTS // 4 + 1


def check_answers(answers):
    assert len(answers) >= ANSWERS
    # A NaN is sent as null, which no client can decode as a number.
    for kind, answer in answers:
        msgspec.json.decode(answer, type=ROUTE_OF[kind].view if kind in ROUTED else object)


@pytest.mark.parametrize(
    "seed", [1, 2, 3, *(pytest.param(seed, marks=pytest.mark.full) for seed in range(4, 61))]
)
@pytest.mark.virtual
@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_odd_requests_are_answered_and_crash_nothing(seed):
    run, rng = Run(SimPlan(msgspec.structs.replace(SCENARIO, seed=seed))), Random(seed)
    oddities = Oddities(run.cluster.site, run.world.calendar, "simulated:1", rng)
    requests = chain.from_iterable(map(oddities.requests, (REQUESTS, SPARE)))
    outcomes, sent, killed = [], set(), []

    def answers():
        return [(kind, outcome) for kind, outcome in outcomes if isinstance(outcome, bytes)]

    def ask(left):
        more = left > (0 if len(answers()) >= ANSWERS else -SPARE)
        if more:
            run.world.after(0.1, ask, left - bool(run.world.zero))
        if more and run.world.zero:
            controller, request = rng.choice(run.cluster.controllers), next(requests)
            sent.add(type(request))
            controller.call(
                controller.life,
                controller.request,
                request,
                lambda outcome: outcomes.append((type(request), outcome)),
                *[Caller("fleet", "fleet")] * isinstance(request, ShareRequest),
            )
        # A request may have just removed the leader, or begun a new term.
        if left <= REQUESTS // 2 and not killed and (leader := run.cluster.leader()):
            killed.append(leader)
            leader.kill()
            leader.revive()

    for server in run.cluster.servers:
        # The lease oracle takes the adoption of an external job, which runs already, for a launch.
        server.oracle.rose = lambda *_, **__: None
    run.world.after(0, ask, REQUESTS)
    violations = run.play().violations
    assert run.world.t_s >= SCENARIO.duration_s, violations[0]
    assert [each.message for each in violations if each.rule in ("process", "instances")] == []
    assert killed and sent == set(KINDS)
    check_answers(answers())


@pytest.mark.virtual
@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_nor_do_they_crash_a_fleet_or_its_sites(seed):
    """The simulator ends a run in which a request or a leader raises."""
    fleet, sent = LiveFleet((1, 1), sizes=(5, 4)), []
    oddities = Oddities(fleet.sites[0].site, fleet.world.calendar, "simulated:1", Random(seed))
    for request in oddities.requests(REQUESTS, (*KINDS, *(*OFTEN, PreviewEvent) * 20)):
        sent.append((type(request), fleet.send(request)))
        fleet.wait(0.05)
    fleet.wait(6)
    answers = [(kind, outcome) for kind, [outcome] in sent if isinstance(outcome, bytes)]
    assert SubmitEvent in dict(answers)
    for kind, answer in answers:
        msgspec.json.decode(answer, type=ROUTE_OF[kind].view if kind in ROUTED else object)


@pytest.mark.virtual
@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_nor_do_odd_limits_under_odd_standing_limits(seed):
    """Among requests of every kind, few limits would find a standing limit to take them."""
    live = LiveSite(4, layout={"halls": 2})
    oddities = Oddities(live.cluster.site, live.world.calendar, "simulated:1", Random(seed))
    kinds = (BookStandingLimit, GetLimitReport, GetStatus, SetLimit, SetLimit) * 40
    for request in oddities.requests(len(kinds), kinds):
        live.ask(request), live.wait(0.15)
    assert any(each.taken for each in live.leader.ledger.state.standing_limits.values())


def calendar(ahead_s):
    return datetime.now(UTC) + timedelta(seconds=ahead_s)


@pytest.mark.full
@pytest.mark.parametrize("seed", [1, 2])
def test_odd_requests_crash_no_real_daemon(seed, tmp_path):
    rng, answers = Random(seed), []
    with Sandbox(SCENARIO, tmp_path) as box, socket.create_server(("127.0.0.1", 0)) as mute:
        site, address = box.cluster.site, f"127.0.0.1:{mute.getsockname()[1]}"
        # The last controller may be removed, and then serves nobody.
        for node in site.controllers[:-1]:
            profile = msgspec.structs.replace(box.cluster.profile(), controllers=(node.api,))
            with Client(profile, retry=False) as client:
                for request in Oddities(site, calendar, address, rng).requests(REQUESTS, ROUTED):
                    try:
                        answers.append((type(request), client.call(request)))
                    except ApiError as error:
                        assert error.code != "internal", request
        assert box.client.status().leader
        box.cluster.check()
        assert box.cluster.exits == []
    logs = [path.read_text() for path in tmp_path.rglob("controller-*.log")]
    assert len(logs) == len(site.controllers)
    assert not any(REQUEST_CRASHED in log for log in logs)
    check_answers(answers)
