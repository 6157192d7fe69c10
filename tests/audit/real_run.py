"""The audit of throttles on real programs, with the real keeper and throttle under each agent.

    python -m tests.audit.real_run --seed N --minutes M --out DIR

The programs' own diaries are the truth here, since the plant only mirrors them.
"""

import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from functools import partial
from itertools import cycle
from pathlib import Path
from random import Random

from msgspec.structs import replace

import wattlease
from tests.audit import change_run, clients, real_promises, run, witness
from tests.audit.episodes import Episodes
from tests.audit.faults import DAEMON_FAULTS
from tests.runner.harness import job_python

SERVERS = 24
GANGS = (1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3)
BASELINE_S = 12


def scenario_of(seed):
    small = run.scenario_of(seed)
    return replace(
        small,
        site=replace(small.site, halls=2, ramp_mw_per_s=0.02),
        server_types=tuple(
            replace(x, count=SERVERS) for x in small.server_types if x.name == "cpu"
        ),
        workloads=tuple(x for x in small.workloads if x.name == "dense-solver"),
        jobs=(),
    )


class RealEpisodes(Episodes):
    """In each, a third of the agents are hit too, while their jobs are throttled."""

    PAST_BUDGET_SHARE = 1
    AILING = 0

    async def _start_late_jobs(self, number):
        return []

    async def _past_budget(self, end_s):
        names = self._rng.sample(self._faults.servers, SERVERS // 3)
        await asyncio.gather(*(self._hit(name, end_s) for name in names))

    async def _hit(self, name, end_s):
        kind, for_s = self._rng.choice(DAEMON_FAULTS), self._rng.uniform(0.2, 12)
        after_s = self._rng.uniform(0.6, 1) * end_s
        if kind != "rollback":
            await self._faults.strike(kind, [name], after_s, for_s, wild=True)
            return
        # The cluster's own rollback keeps no pipes or owners, which a real job's folder has.
        disk = self._cluster.folders.disk(name)
        old = disk.with_name(f"{name}.old")
        await asyncio.to_thread(subprocess.run, ["cp", "-a", disk, old], capture_output=True)
        await asyncio.sleep(after_s)
        async with self._faults.fault("kill", [name], wild=True):
            await asyncio.sleep(for_s)
            shutil.rmtree(disk, ignore_errors=True)
            await asyncio.to_thread(subprocess.run, ["cp", "-aT", old, disk], check=True)
        shutil.rmtree(old)


async def _watcher(wire, names):
    """Its reads show that the jobs were throttled, which a program that mostly sleeps cannot."""
    for name in cycle(names):
        await wire.call("job show", "read", "/v1/jobs/{}", None, name)
        await asyncio.sleep(0.3)


async def exercise(shared, cluster, wire, faults, draws, seed, end_s):
    command = [job_python(), shutil.copy(witness.__file__, shared), str(shared / "diaries")]
    # A gang's port comes from its id, and other audits may be running on this machine.
    names = [f"real{os.getpid()}x{number}" for number in range(len(GANGS))]
    for name, servers in zip(names, GANGS, strict=True):
        spec = {"workload": "dense-solver", "servers": servers, "command": command}
        spec |= {"checkpoint": "api", "checkpoint_every_s": 10}
        await wire.insist("job submit", "operator", "/v1/jobs", {"id": name, "spec": spec}, name)
    while all(each["lag_s"] is None for each in (await faults.status())["throttles"]):
        await asyncio.sleep(0.5)
    await asyncio.sleep(BASELINE_S)
    episodes = RealEpisodes(cluster, wire, faults, Random(f"{seed} episodes"))
    users = [clients.mover(wire, Random(f"{seed} mover"), names)]
    users += [_watcher(wire, names)]
    users += [clients.reader(wire, name) for name in faults.controllers]
    await episodes.beside(users, end_s)


async def record_run(seed, minutes, out):
    with tempfile.TemporaryDirectory(prefix="audit-") as name:
        shared = Path(name)
        (shared / "diaries").mkdir()
        shutil.copytree(Path(wattlease.__file__).parent, shared / "wattlease")
        shared.chmod(0o755)  # Jobs run as another user.
        (shared / "diaries").chmod(0o777)
        work = partial(exercise, shared)
        await change_run.record_with(work, scenario_of(seed), minutes, out, real_jobs=True)
        shutil.copytree(shared / "diaries", out / "diaries")


def main():
    record, out = change_run.from_command_line(__doc__, record_run)
    diaries = real_promises.read_diaries(out / "diaries", record.site["zero"])
    stalls = [end - begin for diary in diaries for begin, end in diary.stalls]
    figures = {
        "calls": len(record.calls) + len(record.changes),
        "events": dict(Counter(call["reply"]["verdict"] for call in record.of("outcome"))),
        "faults": dict(Counter(spell["kind"] for spell in record.spells)),
        "ranks started": len(diaries),
        "stalls, and the longest": (len(stalls), max(stalls, default=0)),
    }
    return run.report(figures, real_promises.check(record, diaries), out)


if __name__ == "__main__":
    sys.exit(main())
