"""The audit with unmodified jobs that have true timeouts, and with faults aimed at their throttles.

    python -m tests.audit.throttle_run --seed N --minutes M --out DIR [--scale 8]

The seed also picks the hardware: as rated, worse, or with work queued on its GPUs.
"""

import asyncio
import sys
from collections import Counter
from datetime import UTC, datetime, timedelta
from random import Random

from msgspec.structs import replace

from tests.audit import change_run, clients, run, throttle_promises
from tests.audit.episodes import LATE_WORKLOADS, Episodes

TIMEOUTS_S = {"training": 15, "finetune": 5, "dense-solver": 10, "fluid": 5, "analytics": 3}
"""The other workload's jobs may be frozen."""
HARDWARE = ("rated", "worse", "queued")
QUEUES_S = {"training": 0.4, "finetune": 3}


def _workloads(small, hardware):
    for each in small.workloads:
        if each.name in TIMEOUTS_S:
            each = replace(each, true_timeout_s=TIMEOUTS_S[each.name], true_least_run=0.2)
        if hardware == "queued":
            each = replace(each, true_queue_s=QUEUES_S.get(each.name, 0))
        yield each
        if each.name == "dense-solver":
            yield from (replace(each, name=name, true_timeout_s=3) for name in LATE_WORKLOADS)


def scenario_of(seed, scale):
    small, hardware = change_run.scenario_of(seed, scale), HARDWARE[seed % len(HARDWARE)]
    physics, kinds = small.physics, small.server_types[:-1]
    if hardware == "worse":
        physics = replace(physics, true_pause_settle_s=0.3, true_tail_share=0.05)
        kinds = tuple(replace(kind, true_paused_w=kind.idle_w * 1.3) for kind in kinds)
    jobs = tuple(
        replace(job, pause="default") if job.pausable and job.workload in TIMEOUTS_S else job
        for job in small.jobs
    )
    workloads = tuple(_workloads(small, hardware))
    return replace(small, physics=physics, server_types=kinds, workloads=workloads, jobs=jobs)


def _terms(rng):
    return rng.choice(({}, {"time_limit_s": rng.choice((8, 15, 30))}))


async def restarter(wire):
    """Starts failed jobs again."""
    while True:
        await asyncio.sleep(3)
        for name in {call["id"] for call in wire.calls if call["what"] == "job submit"}:
            call = await wire.call("job show", "read", "/v1/jobs/{}", None, name)
            if call["status"] == 200 and call["reply"]["kept_until"]:
                await wire.call("job restart", "operator", "/v1/jobs/{}/restart", {}, name)


async def exercise(cluster, wire, faults, draws, seed, end_s):
    tomorrow = (datetime.now(UTC) + timedelta(days=1)).isoformat()
    running = [job.id for job in cluster.genesis.running]
    users = [
        run.watch_draws(cluster, draws),
        restarter(wire),
        clients.repeater(wire, Random(f"{seed} repeater")),
        *(clients.racer(wire, Random(f"{seed} racer {n}"), tomorrow) for n in range(2)),
        *(clients.operator(wire, Random(f"{seed} user {n}"), running, _terms) for n in range(2)),
        *(clients.reader(wire, name) for name in faults.controllers),
    ]
    await Episodes(cluster, wire, faults, Random(f"{seed} episodes")).beside(users, end_s)


async def record_run(seed, minutes, out, scale):
    await change_run.record_with(exercise, scenario_of(seed, scale), minutes, out)


def summary(record):
    events = throttle_promises.last_views(record).values()
    return run.summary(record) | {
        "verdicts, and if truly missed": dict(
            Counter((it["verdict"], any(throttle_promises.truth(record, it))) for it in events)
        ),
        "drops": [round(1 - it["target_mw"] / it["baseline_mw"], 2) for it in events],
        "amendments": dict(
            Counter(it["reply"]["accepted"] for it in record.of("amend", status=200))
        ),
        "jobs at their time limits": len(throttle_promises.failures(record)),
        "restarts": len(record.answered("job restart")),
        "most servers stopped": int(record.meter.columns["paused_servers"].max()),
    }


def main():
    record, out = change_run.from_command_line(__doc__, record_run, scale=8)
    return run.report(summary(record), throttle_promises.check(record), out)


if __name__ == "__main__":
    sys.exit(main())
