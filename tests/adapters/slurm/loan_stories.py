"""Drawn bookings, cancellations and outages of one adapter, against the two rules of a loan."""

from random import Random

from tests.adapters.slurm.fakes import EPOCH, OVERTIME_S, World
from wattlease.adapters.slurm.ports import JobStep
from wattlease.adapters.slurm.steps import STEP_OVERTIME_S
from wattlease.model.api import LOAN_SLACK_S

TICK_S = 20


def play(seed, unseen=False):
    """The job must get its own time, and no more than the leader allows for.

    With `unseen`, the active adapter can also die before it has seen an event.
    """
    rng, world = Random(seed), World(default={"pause": "freeze"}, poll_s=TICK_S)
    slurm, cluster, own_min = world.slurm, world.cluster, rng.randint(10, 150)
    stepped = rng.random() < 0.3
    slurm.add(1, "g1", limit_min=None if stepped else own_min)
    slurm.step_list = [JobStep("1", "0", own_min, EPOCH)] * stepped
    allowed_s = ran_s = dead_until = 0.0
    world.add_standby()
    world.run()
    while world.running():
        if slurm.now >= dead_until and rng.random() < 0.01 and len(cluster.windows) < 5:
            lasts_s = rng.choice([20, 300, 1800])
            cluster.book(rng.choice([0, 100, 1000, 5000]), lasts_s)
            allowed_s += lasts_s + LOAN_SLACK_S + 60
            if unseen and rng.random() < 0.5:
                dead_until = slurm.now + rng.choice([100, 3000, 20_000])
                world.restart()
            world.run(3, adapter=slurm.now >= dead_until)
        elif cluster.windows and rng.random() < 0.002:
            cluster.cancel(rng.randrange(len(cluster.windows)))
        elif slurm.now >= dead_until and rng.random() < 0.005:
            world.run(3)
            dead_until = slurm.now + rng.choice([100, 3000, 20_000])
            world.restart()
        began = slurm.now
        world.run(adapter=slurm.now >= dead_until)
        slurm.now += TICK_S - 1
        ran_s += TICK_S * (not any(a <= began < b for a, b in cluster.windows))
        if not stepped and world.running():
            assert slurm.jobs["1"].limit_s <= 60 * own_min + allowed_s
        if slurm.now > EPOCH + 60 * own_min + allowed_s + 20_000:
            break
    assert ran_s >= 60 * own_min + (STEP_OVERTIME_S if stepped else OVERTIME_S) - 6 * TICK_S
