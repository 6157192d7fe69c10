"""Drawn sites and troubles, in which the true power never rises faster than the ramp limit.

Programs here do what real ones do and the plant's own do not: they idle while they are held or are
saving, and while another rank is frozen.
"""

from collections import defaultdict
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

STEP_S = 0.05
IDLE = replace(WORK, busy_w=GPU.idle_w)


class Trial:
    def __init__(self, seed, servers, jobs, ramp_w):
        layout = {"ramp_mw_per_s": ramp_w / 1e6}
        self.live = live = LiveSite(servers, seed=seed, jobs=jobs, layout=layout)
        while not live.status().steady:
            live.wait(1)
            assert live.world.t_s < 600
        self.ramp_w, self._since_s = ramp_w, live.world.t_s
        self.held, self._idle = set(), set()
        live.world.after(STEP_S, self._behave)

    def _behave(self):
        cluster, gangs = self.live.cluster, defaultdict(dict)
        self.live.world.after(STEP_S, self._behave)
        for at, server in enumerate(cluster.servers):
            if server.up and (rank := server.agent.hardware.scan()):
                gangs[rank.token][at] = rank
        physics, idle = cluster.plant.physics, set()
        self.held = {at for gang in gangs.values() for at, rank in gang.items() if rank.held}
        for gang in gangs.values():
            waits = any(rank.paused for rank in gang.values())
            idle |= {at for at in gang if waits or at in self.held or physics.moving[at]}
        for at in (idle ^ self._idle) & {at for gang in gangs.values() for at in gang}:
            physics.load(at, IDLE if at in idle else WORK, 0.0)
        self._idle = idle

    def neighbours(self, rng, count):
        jobs = list(self.live.leader.ledger.state.jobs.values())
        first = rng.randrange(len(jobs))
        return (2 * jobs)[first : first + count]

    def steepest_w(self):
        samples = [x for x in self.live.cluster.samples if x.t_s > self._since_s]
        t_s, power_w = np.array([(x.t_s, x.site_w) for x in samples]).T
        lows_w = power_w[t_s.searchsorted(t_s - 1 - 1e-6)]
        for back in range(1, round(1 / STEP_S)):
            lows_w = np.minimum(lows_w, np.append(power_w[:back], power_w[:-back]))
        return (power_w - lows_w).max()


def throttled(seed, rng):
    servers, pairs = rng.choice((60, 80, 100)), rng.choice((0, 0, 8))
    jobs = (
        JobGroup("work", pairs, 2, pause="default", checkpoint_every_s=1e6),
        JobGroup("work", servers - 2 * pairs, pause="default", checkpoint_every_s=1e6),
    )
    return Trial(seed, servers, jobs, 24_000 if pairs else rng.uniform(12_000, 16_000))


def cancels(seed, rng):
    trial = throttled(seed, rng)
    live, hold_s = trial.live, rng.uniform(6, 20)
    live.take_offer("e", 2, hold_s=hold_s)
    live.wait(rng.uniform(5, hold_s + 4))
    count = rng.randint(8, 30)
    some = rng.sample(live.cluster.genesis.running, count)
    for job in rng.choice((some, trial.neighbours(rng, count))):
        live.send(api.CancelJob(job.id))
    return trial


def a_cut(seed, rng):
    trial = throttled(seed, rng)
    count = len(trial.live.cluster.servers) // 20
    names = [name for job in trial.neighbours(rng, count) for name in job.servers]
    trial.live.cluster.network.cut.update(names[:count])
    trial.live.take_offer("e", 2, hold_s=rng.uniform(10, 25))
    return trial


def large_gangs(seed, rng):
    sizes = [rng.randint(2, 7) for _ in range(3)]
    jobs = [JobGroup("work", 1, size, checkpoint_every_s=1e6) for size in (*sizes, 1, 1, 1, 1)]
    trial = Trial(seed, sum(sizes) + 4, tuple(jobs), rng.uniform(9000, 20_000))
    trial.live.take_offer("e", 10, hold_s=rng.uniform(1, 5))
    return trial


def dropped_moves(seed, rng):
    count = rng.randint(4, 9)
    jobs = (JobGroup("work", count, checkpoint_every_s=1e6, checkpoint_gb=100),)
    trial = Trial(seed, 2 * count, jobs, rng.uniform(11_000, 16_000))
    live = trial.live
    for job in live.cluster.genesis.running:
        live.send(api.MoveJob(job.id))
    while len(trial.held) < 4:
        live.wait(STEP_S)
        assert live.world.t_s < 600
    for process in rng.choice((live.cluster.stores, [live.cluster.leader(), *live.cluster.stores])):
        process.kill()
    return trial


def boots_beside_a_save(seed, rng):
    gb = rng.uniform(100, 400)
    gang = JobGroup("work", 1, 2, pausable=False, checkpoint_every_s=1e6, checkpoint_gb=gb)
    trial = Trial(seed, rng.randint(16, 24), (gang,), rng.uniform(11_000, 13_000))
    live = trial.live
    assert live.event("e", 60, hold_s=600, limit_mw=0.02).result == "accepted"
    live.wait(65)
    live.ask(api.CheckpointJob(live.cluster.genesis.running[0].id))
    live.wait(rng.uniform(0, 1))
    live.ask(api.CancelEvent("e"))
    return trial


@pytest.mark.full
@pytest.mark.parametrize("seed", range(1, 7))
@pytest.mark.parametrize(
    "trouble", [cancels, a_cut, large_gangs, dropped_moves, boots_beside_a_save]
)
def test_power_never_rises_faster_than_the_limit(trouble, seed):
    trial = trouble(seed, Random(f"{trouble.__name__} {seed}"))
    trial.live.wait(50)
    assert trial.steepest_w() <= trial.ramp_w
