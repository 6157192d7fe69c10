"""A small site follows a new limit every 2 s for 10 hours, in virtual time.

python bench/standing.py [--hours 10] [--servers 24] [--kill-every-s 600]

Jobs come and go, and a third of them draw more than they declare. The leader is killed again and
again, unless --kill-every-s is 0. Beside all of the simulator's checks, it fails if a checkpoint
is late, if a job's stop goes unmeasured, or if the log or any daemon's memory keeps growing.
"""

import gc
import sys
from math import pi, sin
from random import Random
from types import FunctionType, ModuleType

import numpy as np
import shared

from wattlease.ledger.state import encode
from wattlease.replication.replica import COMPACT_BYTES
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.record import CheckpointAck, InstanceStart, InstanceStop
from wattlease_lab.scenario import schema

BUSY_W = 6100
WORKLOADS = (
    schema.JobProfile("steady", "gpu", BUSY_W, 0.45),
    schema.JobProfile("swinging", "gpu", BUSY_W, 0.55, swing=0.03, swing_period_s=7),
    schema.JobProfile("understated", "gpu", 5400, 0.5, true_busy_w=BUSY_W),
)
FROM_S, EVERY_S, DEADLINE_S = 15, 2, 4
FLOOR, HIGHEST = 0.62, 1.08
"""Of the full site's load. Caps alone reach 0.76, so the lowest limits need throttles."""
TIDE_S = 1500.0
WORK_S = 400, 2000
CHECKPOINT_EVERY_S = 300.0
LATE_S = 60.0
"""A checkpoint is late if it is acknowledged more than this after it was due."""
SAMPLES = 60
GROWTH = 1.1
JOB_BYTES = 2000
"""The ledger remembers finished jobs up to a limit of its own, which this run does not reach."""


def limits(rng, load_mw, until_s):
    """A slow tide across the whole band, with a random walk on top and now and then a leap."""
    walk = 0.0
    for t_s in range(FROM_S, int(until_s), EVERY_S):
        walk = rng.uniform(-1, 1) if rng.random() < 0.005 else 0.95 * walk + rng.gauss(0, 0.03)
        share = min(max(0.5 - 0.45 * sin(2 * pi * t_s / TIDE_S) + walk, 0.0), 1.0)
        yield float(t_s), load_mw * (FLOOR + share * (HIGHEST - FLOOR))


def jobs(rng, servers, until_s):
    """The site begins full, and work then arrives about as fast as it is done."""

    def job(work_s, nodes=1, arrive_s=None):
        saves = {"checkpoint_gb": 4, "checkpoint_every_s": CHECKPOINT_EVERY_S}
        terms = {"work_s": work_s, "arrive_s": arrive_s, "pause": "default"} | saves
        return schema.JobGroup(rng.choice(WORKLOADS).name, 1, nodes, rng.choice((1, 2, 5)), **terms)

    yield from (job(rng.uniform(60, WORK_S[1])) for _ in range(servers))
    arrive_s = 60.0
    while arrive_s < until_s:
        yield (new := job(rng.uniform(*WORK_S), rng.choice((1, 1, 1, 2)), arrive_s))
        arrive_s += new.work_s * new.nodes / (0.8 * servers)


def plan_of(given, seed):
    rng, until_s, load_mw = Random(seed), given.hours * 3600, given.servers * BUSY_W / 1e6
    feed = tuple(limits(rng, load_mw, until_s))
    standing = schema.ScenarioStandingLimit(
        "feed", 10, FROM_S, until_s, FLOOR * load_mw, DEADLINE_S, feed, "accept"
    )
    kills_s = np.arange(0, until_s, given.kill_every_s or until_s)[1:].tolist()
    scenario = schema.Scenario(
        "standing",
        seed,
        until_s,
        (schema.ServerGroup("gpu", given.servers, 1150, 4650, 7400, checkpoint_w=350),),
        schema.SiteLayout(1, 2, controllers=3, stores=3, ramp_mw_per_s=0.05, byte_scale=1e-8),
        workloads=WORKLOADS,
        jobs=tuple(jobs(rng, given.servers, until_s)),
        standing_limits=(standing,),
        faults=tuple(
            schema.ScenarioFault("kill", "leader", at_s=at_s + rng.uniform(0, EVERY_S), for_s=15)
            for at_s in kills_s
        ),
    )
    return finish(SimPlan(scenario, "budget"))


def held_bytes(core):
    """The size of all that a daemon's core refers to, short of the simulator around it."""
    seen, waiting, total = {id(core)}, [core], 0
    while waiting:
        total += sys.getsizeof(each := waiting.pop())
        for other in gc.get_referents(each):
            simulated = str(type(other).__module__).startswith("wattlease_lab")
            shared_by_all = isinstance(other, type | ModuleType | FunctionType)
            if id(other) not in seen and not (simulated or shared_by_all):
                seen.add(id(other))
                waiting.append(other)
    return total


def note_sizes(cluster, sizes):
    if not (leader := cluster.leader()):
        return
    cores = {
        "controller": [x.core for x in cluster.controllers if x.alive],
        "store": [x.core for x in cluster.stores],
        "relay": [x.core for x in cluster.relays],
        "agent": [x._core for x in cluster.agents],
    }
    row = {f"{role}'s memory": max(map(held_bytes, each)) for role, each in cores.items()}
    row["ledger"] = len(encode(leader.core.ledger.state))
    row["log"] = sum(len(entry.data) for entry in leader.disk.entries)
    sizes.append(row | {"jobs": len(leader.core.ledger.state.jobs)})


def judge_sizes(table, sizes, hours):
    """The most in the last third of the run, against the most in the third before it."""
    third = len(sizes) // 3
    before, after = (
        {name: max(row[name] for row in rows) for name in sizes[0]}
        for rows in (sizes[-2 * third : -third], sizes[-third:])
    )
    allowed = JOB_BYTES * (after.pop("jobs") - before["jobs"])
    for name, size in after.items():
        table.add(f"{name}, middle third", before[name] / 1e3, "kB")
        table.add(f"{name}, last third", size / 1e3, "kB")
        # In a short run the log has yet to be compacted, and the rings of recent seconds to fill.
        if name == "log":
            table.require(size <= 2 * COMPACT_BYTES, "the log is not compacted")
        elif hours >= 3:
            table.require(size <= GROWTH * before[name] + allowed, f"the {name} keeps growing")


def judge_checkpoints(table, record):
    last_s, late_s = {}, [0.0]
    for line in record.history:
        if isinstance(line, CheckpointAck | InstanceStop) and line.instance in last_s:
            late_s.append(line.t_s - last_s.pop(line.instance) - CHECKPOINT_EVERY_S)
        if isinstance(line, CheckpointAck | InstanceStart):
            last_s[line.instance] = line.t_s
    stopped = {line.instance for line in record.lines(InstanceStop)}
    running_s = (at_s for instance, at_s in last_s.items() if instance not in stopped)
    late_s += [record.meter.t_s[-1] - at_s - CHECKPOINT_EVERY_S for at_s in running_s]
    table.add("checkpoints", len(record.lines(CheckpointAck)))
    table.add("longest wait of a checkpoint", max(late_s), "s")
    table.require(max(late_s) <= LATE_S, f"a checkpoint was {max(late_s):.0f} s overdue")


def measure(table, given, seed):
    run, sizes = Run(plan_of(given, seed)), []
    for after_s in np.linspace(0, given.hours * 3600, SAMPLES + 2)[1:].tolist():
        run.world.after(after_s, note_sizes, run.cluster, sizes)
    outcome = run.play()
    table.add_findings(f"seed {seed}", outcome.violations)
    state = run.cluster.leader().core.ledger.state
    done = [job for job in state.jobs.values() if job.state == "done"]
    table.add("jobs finished", len(done), worst=min)
    table.add("leaders", len(run.cluster.log_oracle.elected_at))
    for figures in outcome.figures.standing_limits if outcome.figures else ():
        table.add("limits", figures.limits)
        table.add("highest sample, of what was owed", figures.peak, "%")
        table.add("unused share", figures.unused_share, "%")
    judge_checkpoints(table, run.record)
    judge_sizes(table, sizes, given.hours)


if __name__ == "__main__":
    parser = shared.options(__doc__)
    parser.add_argument("--hours", type=float, default=10)
    parser.add_argument("--servers", type=shared.positive, default=24)
    parser.add_argument("--kill-every-s", type=float, default=600)
    given = parser.parse_args()
    table = shared.Table(given)
    for seed in shared.seeds(given):
        measure(table, given, seed)
    table.finish()
