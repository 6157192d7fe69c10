"""The audit of `run`, while tokens, enrolments, events' terms and the inventory change too.

    python -m tests.audit.change_run --seed N --minutes M --out DIR [--scale 3]

Up to a scale of 2, each agent and guard is a process. `--check` judges DIR again.
"""

import argparse
import asyncio
import json
import shutil
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path
from random import Random

import aiohttp
from msgspec.structs import replace

from tests.audit import change_promises, changers, run
from tests.audit.faults import Faults
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.sandbox import open_steady

SPARES = 3


def scenario_of(seed, scale):
    small = run.scenario_of(seed)
    kinds = [replace(kind, count=kind.count * scale) for kind in small.server_types]
    return replace(
        small,
        site=replace(small.site, ramp_mw_per_s=small.site.ramp_mw_per_s * scale),
        server_types=(*kinds, replace(kinds[0], name=changers.SPARE, count=SPARES)),
        jobs=tuple(replace(job, count=job.count * scale) for job in small.jobs),
    )


class AgeingFaults(Faults):
    """An old disk is from a moment before, so it holds tokens that have been revoked since."""

    def __init__(self, cluster, wire, rng):
        super().__init__(cluster, wire, rng)
        self.servers = [name for name in self.servers if not name.startswith(changers.SPARE)]
        self.power_off = partial(self.fault, "crash", wild=False)

    async def repaired(self):
        await super().repaired()
        name = self._rng.choice(self.controllers)
        shutil.rmtree(Path(self._cluster.folders.state, "at-zero", name))
        await self._cluster.keep_disks([name])


def users(cluster, wire, faults, seed):
    site, rng = cluster.site, Random(f"{seed} changes")
    return [
        *(changers.token_owner(wire, rng, f"t{n}") for n in range(3)),
        *(changers.token_user(wire, rng) for _ in range(4)),
        changers.enroller(wire, rng, faults.servers + faults.relays + faults.stores),
        changers.amender(wire, rng),
        changers.site_editor(wire, rng, site),
        changers.fitter(wire, rng, site, faults.power_off),
    ]


async def exercise(cluster, wire, faults, draws, seed, end_s):
    await wire.replace_first_tokens()
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(user) for user in users(cluster, wire, faults, seed)]
        await run.exercise(cluster, wire, faults, draws, seed, end_s)
        for task in tasks:
            task.cancel()


async def wind_up(cluster, wire, faults):
    """The fitter may have been stopped with its servers off, and out of the inventory."""
    for name in {call["id"] for call in wire.changes if call["what"] == "book"}:
        await wire.decide("end", name, f"POST /v1/events/{name}/cancel")
    for name in cluster.under_fault():
        async with faults.power_off([name]):
            await cluster.end_fault("crash", [name])
    await run.settle(wire)


async def record_run(seed, minutes, out, scale=1):
    await record_with(exercise, scenario_of(seed, scale), minutes, out)


async def record_with(exercise, scenario, minutes, out, real_jobs=False):
    seed, draws, problems = scenario.seed, [], []
    async with (
        open_steady(scenario, out / "logs", Options(real_jobs=real_jobs)) as cluster,
        aiohttp.ClientSession() as session,
    ):
        wire = changers.ChangeWire(cluster, session, Random(f"{seed} wire"))
        faults = AgeingFaults(cluster, wire, Random(f"{seed} faults"))
        await cluster.keep_disks(faults.controllers + faults.stores)
        await cluster.begin(out / "meter.csv", out / "plant.jsonl")
        site = {"zero": time.time() - cluster.now_s(), "problems": problems, "end_s": minutes * 60}
        try:
            async with asyncio.timeout(minutes * 60 + run.OVERTIME_S):
                await exercise(cluster, wire, faults, draws, seed, minutes * 60)
                site["end_s"] = cluster.now_s()
                await wind_up(cluster, wire, faults)
        except TimeoutError:
            problems.append("the cluster did not repair itself")
        problems += [f"{it.name} exited by itself" for it in cluster.exits]
        site["lost"], _ = await cluster.end_record()
    problems += [
        f"{log.name} has a traceback"
        for log in (out / "logs").rglob("*.log")
        if b"Traceback" in log.read_bytes()
    ]
    site |= {name: getattr(faults, name) for name in ("controllers", "relays", "servers")}
    site |= {"ramp_mw_per_s": scenario.site.ramp_mw_per_s, "changes": wire.changes}
    fields = {"site": site, "calls": wire.calls, "spells": faults.spells, "draws": draws}
    (out / "audit.json").write_text(json.dumps(fields))


def summary(record):
    amended = [call["reply"]["accepted"] for call in record.of("amend", status=200)]
    numbers = [call["reply"]["revision"] for call in record.of("apply", status=200)]
    return run.summary(record) | {
        "changes": sorted(Counter((it["what"], it["status"]) for it in record.changes).items()),
        "amendments": dict(Counter(amended)),
        "inventories": max(numbers, default=0),
    }


def from_command_line(description, record_run, scale=None):
    """Make the record that is asked for. Gives it, and its folder."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=3)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--check", action="store_true")
    if scale:
        parser.add_argument("--scale", type=int, default=scale)
    given = vars(parser.parse_args())
    if not given.pop("check"):
        asyncio.run(record_run(**given))
    return change_promises.Record.read(given["out"]), given["out"]


def main():
    record, out = from_command_line(__doc__, record_run, scale=1)
    return run.report(summary(record), change_promises.check(record), out)


if __name__ == "__main__":
    sys.exit(main())
