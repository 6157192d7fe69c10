"""A move finishes once, from its own checkpoint, at whatever step the leader dies or freezes."""

from functools import cache
from itertools import product

import msgspec
import pytest

from tests.audit import plant
from tests.lab.backends.simulated import sites
from wattlease.control.replica import Replica
from wattlease.ledger.entries import Record
from wattlease.model.api import MoveJob
from wattlease.model.leases import Digest, Grant
from wattlease.raft.messages import Append
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import (
    JobGroup,
    JobProfile,
    PhysicsSettings,
    Scenario,
    ScenarioEvent,
    ServerGroup,
    SiteLayout,
)

SCENARIO = Scenario(
    name="moves",
    seed=1,
    duration_s=22,
    server_types=(ServerGroup("gpu", 6, idle_w=1150, min_cap_w=4650, peak_w=7400),),
    site=SiteLayout(halls=2, controllers=3, stores=3, ramp_mw_per_s=0.1, byte_scale=1e-8),
    physics=PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0),
    workloads=(JobProfile("work", "gpu", busy_w=5900, slowdown=0.3),),
    jobs=(JobGroup("work", 1, nodes=2, checkpoint_every_s=1e6),),
)
ENTRIES = ("JobLeaving", "JobCheckpointed", "JobStopped", "JobPlaced")
STEPS = (
    *(f"{moment} {entry}" for entry in ENTRIES for moment in ("proposing", "sent", "committed")),
    *(f"{moment} {task}" for task in ("Save", "Stop", "Start") for moment in ("asking", "asked")),
    *(f"{moment} {reply}" for reply in ("Saved", "Stopped") for moment in ("hearing", "heard")),
)
"""`sent` is an entry that has gone to the followers, and that the leader has not yet committed."""
DOWN_S = 6
"""Longer than a lease, so a frozen leader wakes to a site that has moved on."""
decode = msgspec.msgpack.Decoder(Record).decode


class Ambush:
    """Runs one move, and hits the leader the first time that it reaches `step`."""

    def __init__(self, step, kind, seed):
        self.step, self.kind, self.passed, self.hit = step, kind, set(), None
        plan = SimPlan(msgspec.structs.replace(SCENARIO, seed=seed), "budget")
        self.run = Run(plan, Parts(replica=watched(self)))
        self.world, self.cluster = self.run.world, self.run.cluster
        self.world.after(0, self._ask)
        self.outcome = self.run.play()
        self.lines = msgspec.to_builtins(self.run.record.history)

    def _ask(self):
        """Asked of one controller at a time, until the job is seen to have left."""
        self.world.after(1, self._ask)
        leader = self.cluster.leader()
        if self.world.zero and leader and leader.core.ledger.state.jobs[1].token == 1:
            leader.call(leader.life, leader.request, MoveJob("job-1", "1"), lambda _: None)

    def reach(self, host, moment, thing):
        step = f"{moment} {type(thing).__name__}"
        self.passed.add(step)
        if step != self.step or self.hit:
            return
        self.hit = host.name
        if self.kind == "freeze":
            host.freeze()
            self.world.after(DOWN_S, host.thaw)
        else:
            self.world.after(DOWN_S, host.revive)
            host.arm(0, host.kill)
            host.effect()


class WatchedHost:
    def __init__(self, host, ambush):
        self._host, self._ambush = host, ambush

    def __getattr__(self, name):
        return getattr(self._host, name)

    def _do(self, effect, *arguments):
        """A leader that froze in mid-step carries out the rest of it when it wakes."""
        if self._host.responsive:
            effect(*arguments)
        else:
            self._host.call(self._host.life, effect, *arguments)

    def write(self, write):
        self._do(self._host.write, write)

    def send(self, to, message):
        tasks = [task for _, task in message.tasks] if isinstance(message, Grant) else []
        for task in tasks:
            self._ambush.reach(self._host, "asking", task)
        self._do(self._host.send, to, message)
        for task in tasks:
            self._ambush.reach(self._host, "asked", task)
        for entry in message.slice.entries if isinstance(message, Append) else ():
            if entry.data and self._host.core.leader:
                self._ambush.reach(self._host, "sent", decode(entry.data).change)


def watched(ambush):
    class Watched(Replica):
        def __init__(self, site, name, stored, host, rng, now):
            self.process = host
            super().__init__(site, name, stored, WatchedHost(host, ambush), rng, now)

        def receive(self, sender, message, now):
            heard = isinstance(message, Digest) and self.leader
            replies = [reply for _, reply in message.replies] if heard else []
            for reply in replies:
                ambush.reach(self.process, "hearing", reply)
            super().receive(sender, message, now)
            for reply in replies:
                ambush.reach(self.process, "heard", reply)

        def _append(self, change, *rest):
            ambush.reach(self.process, "proposing", change)
            return super()._append(change, *rest)

        def _apply(self, entry, now):
            if self.leader and entry.data:
                ambush.reach(self.process, "committed", decode(entry.data).change)
            super()._apply(entry, now)

    return Watched


@cache
def undisturbed():
    return Ambush(None, None, 1)


def test_the_steps_are_all_that_a_move_has():
    others = {step.split()[1] for step in undisturbed().passed - set(STEPS)}
    assert set(STEPS) <= undisturbed().passed
    measuring = {"ThrottlesTimed", "CapsTimed"}
    assert others <= {"Release", "InventoryChanged", *measuring}


SEEDS = [1, *(pytest.param(seed, marks=pytest.mark.full) for seed in range(2, 6))]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(("step", "kind"), list(product(STEPS, ("kill", "freeze"))))
def test_a_move_survives_the_loss_of_its_leader(step, kind, seed):
    ambush = Ambush(step, kind, seed)
    assert ambush.hit
    assert ambush.outcome.violations == []
    assert [*plant.instances(ambush.lines), *plant.progress(ambush.lines)] == []
    _, stop, start = plant.of_type(ambush.lines, "instance_start", "instance_stop")
    assert (stop["why"], start["progress_s"]) == ("moved", pytest.approx(stop["progress_s"]))
    job, site = ambush.cluster.leader().core.ledger.state.jobs[1], ambush.cluster.site
    assert job.state == "running"
    assert {site.servers[site.index_of[name]].hall for name in job.servers} == {"1"}


def test_a_hall_moves_no_more_jobs_than_its_drop_needs_once_their_servers_are_off():
    booked = ScenarioEvent("e", 10, 10, hold_s=200, drop_mw=0.03, notice_s=30, hall=0, cancel_s=90)
    jobs = (JobGroup("work", 40),)
    [event] = sites.play(sites.site(64, layout={"halls": 2}, jobs=jobs, events=(booked,))).events
    assert 1 <= event.delivery < 1.2
