"""Concurrent clients and faults on a real local cluster, checked against every promise.

    python -m tests.audit.run --seed N --minutes M [--out DIR]

The seed repeats the choices, but not the timing of real processes. `--check` judges DIR again.
"""

import argparse
import asyncio
import json
import sys
import tempfile
import time
from collections import Counter
from datetime import UTC, datetime, timedelta
from pathlib import Path
from random import Random

import aiohttp
from msgspec.structs import replace

from tests.audit import clients, plant, promises
from tests.audit.faults import Faults
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.sandbox import open_steady, small_scenario

OVERTIME_S = 150
"""For the last faults to end and the cluster to repair itself."""


def scenario_of(seed):
    """`small`, with room to move jobs, quick boots, and no server that can never be capped."""
    small = small_scenario()
    return replace(
        small,
        seed=seed,
        site=replace(small.site, controllers=(3, 5)[seed % 2], stores=4),
        physics=replace(small.physics, true_cap_stuck_share=0.0),
        server_types=tuple(replace(kind, boot_s=5) for kind in small.server_types),
        jobs=tuple(replace(job, count=max(1, job.count * 3 // 4)) for job in small.jobs),
    )


async def watch_draws(cluster, draws):
    scenario = cluster.genesis.scenario
    fans = scenario.physics.true_tail_share  # No cap holds them.
    safe_w = {
        kind.name: kind.min_cap_w + fans * (kind.peak_w - kind.min_cap_w)
        for kind in scenario.server_types
    }
    while True:
        t_s = cluster.now_s()
        pairs = zip(cluster.site.servers, await cluster.draws_w(), strict=True)
        draws.append((t_s, [it.name for it, watts in pairs if watts > safe_w[it.type] + 1]))
        await asyncio.sleep(0.25)


async def exercise(cluster, wire, faults, draws, seed, end_s):
    tomorrow = (datetime.now(UTC) + timedelta(days=1)).isoformat()
    running = [job.id for job in cluster.genesis.running]
    users = [
        watch_draws(cluster, draws),
        clients.grid(wire, Random(f"{seed} grid")),
        clients.repeater(wire, Random(f"{seed} repeater")),
        *(clients.racer(wire, Random(f"{seed} racer {n}"), tomorrow) for n in range(3)),
        *(clients.operator(wire, Random(f"{seed} operator {n}"), running) for n in range(2)),
        *(clients.reader(wire, name) for name in faults.controllers),
    ]
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(user) for user in users]
        await faults.until(end_s)
        for task in tasks:
            task.cancel()


async def settle(wire):
    """With the faults over and the events cancelled, every move and every throttle must end."""
    for name in {call["id"] for call in wire.calls if call["what"] == "submit"}:
        await wire.insist("cancel", "grid", "/v1/events/{}/cancel", {}, name)
    while True:
        status = (await wire.insist("status", "read", "/v1/status"))["reply"]
        unsettled = [status["jobs"].get(state) for state in ("leaving", "stopping", "parked")]
        unsettled += [status["servers"][state] for state in ("paused", "off", "silent")]
        if status["steady"] and not any(unsettled) and not status["single_copies"]:
            jobs = (await wire.insist("throttled", "read", "/v1/jobs?limit=1000"))["reply"]["items"]
            if not any(job["sliced"] for job in jobs):
                return
        await asyncio.sleep(0.5)


async def record_run(seed, minutes, out):
    scenario, draws, problems = scenario_of(seed), [], []
    async with (
        open_steady(scenario, out / "logs", Options()) as cluster,
        aiohttp.ClientSession() as session,
    ):
        wire = clients.Wire(cluster, session, Random(f"{seed} wire"))
        faults = Faults(cluster, wire, Random(f"{seed} faults"))
        await cluster.keep_disks(faults.controllers + faults.stores)
        await cluster.begin(out / "meter.csv", out / "plant.jsonl")
        zero = time.time() - cluster.now_s()
        try:
            async with asyncio.timeout(minutes * 60 + OVERTIME_S):
                await exercise(cluster, wire, faults, draws, seed, minutes * 60)
                await settle(wire)
        except TimeoutError:
            problems.append("the cluster did not repair itself")
        problems += [f"{it.name} exited by itself" for it in cluster.exits]
        lost, _ = await cluster.end_record()
    site = {name: getattr(faults, name) for name in ("controllers", "relays", "servers")}
    site |= {"zero": zero, "ramp_mw_per_s": scenario.site.ramp_mw_per_s, "problems": problems}
    site["lost"] = lost
    fields = {"site": site, "calls": wire.calls, "spells": faults.spells, "draws": draws}
    (out / "audit.json").write_text(json.dumps(fields))


def summary(record):
    views = {view["id"]: view for _, view in record.views() if view["id"].startswith("grid")}
    leaseless = [promises.leaseless(record, t_s, promises.SELF_CAP_S) for t_s, _ in record.draws]
    return {
        "calls": dict(Counter(call["status"] for call in record.calls)),
        "events": dict(Counter(view["result"] for view in views.values())),
        "faults": dict(Counter(spell["kind"] for spell in record.spells)),
        "plant": dict(Counter(line.get("why", line["type"]) for line in record.lines)),
        "readings of leaseless servers": sum(map(len, leaseless)),
        "steepest rise, W": round(plant.steepest_rise(record.meter)[0]),
    }


def report(figures, findings, out):
    for name, value in figures.items():
        print(f"{name}: {value}")
    for rule in dict.fromkeys(rule for rule, _ in findings):
        messages = [message for each, message in findings if each == rule]
        print(f"BROKEN {rule}, {len(messages)} times:", *messages[:5], sep="\n  ")
    print(f"{len(findings)} findings; the record is in {out}")
    return 1 if findings else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=3)
    parser.add_argument("--out", type=Path)
    parser.add_argument("--check", action="store_true")
    arguments = parser.parse_args()
    out = arguments.out or Path(tempfile.mkdtemp(prefix="audit-"))
    if not arguments.check:
        asyncio.run(record_run(arguments.seed, arguments.minutes, out))
    record = promises.Record.read(out)
    return report(summary(record), promises.check(record), out)


if __name__ == "__main__":
    sys.exit(main())
