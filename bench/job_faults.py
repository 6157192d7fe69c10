"""Real jobs on real daemons, under faults on their servers, while they are moved and parked.

python bench/job_faults.py [--minutes 60] [--seed 1] [--out out/job-faults]

Each of eight servers has a small disk of its own, so it needs root. At random a disk is full, saves
raise, a server cannot run any job, or an agent restarts on an old or empty disk. The verdict comes
from what the jobs themselves wrote. It exits 1 if one lost a step, ran twice, resumed from a torn
state, waited with no stated reason, or did not finish once the faults were over.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import count, pairwise
from pathlib import Path
from random import Random
from typing import NamedTuple

import wattlease.job
from wattlease.api import ApiError
from wattlease.model.api import EventRequest
from wattlease.model.jobs import ExitCheckpoint, JobSpec
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.sandbox import Sandbox
from wattlease_lab.scenario.schema import parse

SCENARIO = """
name = "job-faults"
seed = 1
duration_s = 60
physics = { cap_stuck_share = 0 }
workloads = [{ name = "w", server_type = "gpu", busy_w = 6000, slowdown = 0.5 }]

[site]
halls = 1
controllers = 3
stores = 3
ramp_mw_per_s = 0.05
rack_size = 4
storage_gb_per_s = 0.005  # So that an upload lasts long enough for a fault to land in it.
byte_scale = 1

[[server_types]]
name = "gpu"
count = 8
idle_w = 3000
min_cap_w = 5000
peak_w = 6500
boot_s = 3
"""
KINDS = ("full_disk", "failed_save", "bad_server", "old_disk", "empty_disk")
JOBS = 4
MOST_FAULTS = 2
FAULT_EVERY_S, MOVE_EVERY_S, PARK_EVERY_S = 8, 6, 300
PARK_DEADLINE_S = 75
STALL_S = 45
"""A job that takes no step for this long must say why. Twice that, and "under way" is no reason."""
UNDER_WAY = ("being launched", "a checkpoint", "to be moved", "to be parked", "to be crashed")
FINISH_S = 600
STEP_S = 0.1


class Line(NamedTuple):
    at: float
    what: str
    token: int
    rank: int
    pid: int
    server: str
    step: int


class Fault(NamedTuple):
    kind: str
    server: str
    since: float
    until: float


class Faults:
    def __init__(self, box, shared, rng):
        self._box, self._shared, self._rng = box, shared, rng
        self.servers = [server.name for server in box.cluster.site.servers]
        self.open, self.all = {}, []
        for server in self.servers:
            self._disk(server).mkdir(parents=True, exist_ok=True)
            run("mount", "-t", "tmpfs", "-o", "size=64m,mode=711", "small", self._disk(server))

    def begin(self, busy):
        """Most often on a server that has a job."""
        rng, now = self._rng, time.monotonic()
        server = rng.choice([each for each in self.servers + 2 * busy if each not in self.open])
        kind = KINDS[len(self.all) % len(KINDS)]
        fault = self.open[server] = Fault(kind, server, now, now + rng.uniform(2, 25))
        self.all.append(fault)
        if kind == "full_disk":
            run("dd", "if=/dev/zero", f"of={self._disk(server)}/filler", "bs=64k", check=False)
        elif kind == "old_disk":
            run("cp", "-aT", self._disk(server), self._shared / "images" / server, check=False)
        else:
            (self._shared / "flags" / f"{kind}-{server}").touch()

    def end_due(self, now):
        for fault in [each for each in self.open.values() if each.until <= now]:
            server = self.open.pop(fault.server).server
            (self._disk(server) / "filler").unlink(missing_ok=True)
            (self._shared / "flags" / f"{fault.kind}-{server}").unlink(missing_ok=True)
            if fault.kind in ("old_disk", "empty_disk"):
                self._replace_disk(server)
            self.all[self.all.index(fault)] = fault._replace(until=time.monotonic())

    def unmount(self):
        for server in self.servers:
            run("umount", "--lazy", self._disk(server))

    def _replace_disk(self, server):
        disk, image = self._disk(server), self._shared / "images" / server
        self._box.begin_fault("kill", server)
        run("rm", "-rf", "--", *disk.iterdir(), check=False)
        if image.exists():
            run("cp", "-aT", image, disk, check=False)
            shutil.rmtree(image)
        time.sleep(self._rng.uniform(0, 1))
        self._box.end_fault("kill", server)

    def _disk(self, server):
        return self._box.disk(server) / "jobs"


class Operator:
    """Keeps the site busy, and reads what it says of each job."""

    def __init__(self, client, shared, rng):
        self._client, self._shared, self._rng = client, shared, rng
        self.specs, self.live, self.counts, self.findings = {}, {}, Counter(), []
        self.acknowledged = defaultdict(list)
        """By job: when a checkpoint was first seen, and its step."""
        self._sizes, self._events = {}, count()

    def submit(self, most_steps):
        rng, name = self._rng, f"job-{len(self.specs)}"
        mode, steps = ("api", "api", "exit")[len(self.specs) % 3], rng.randint(200, most_steps)
        command = (
            "python3",
            "-B",
            f"{self._shared}/program.py",
            str(self._shared),
            mode,
            str(steps),
        )
        rule = ExitCheckpoint(("state-*",), command, "USR1", check=(*command[:-2], "check", "0"))
        self.specs[name] = spec = JobSpec(
            "w",
            command,
            servers=rng.choice((1, 2)) if mode == "api" else 1,
            pause=rng.choice(("freeze", "slice", "step")[: 3 if mode == "api" else 2]),
            pause_s=2,
            checkpoint=mode,
            on_exit=rule if mode == "exit" else None,
            checkpoint_gb=0.002,
            checkpoint_every_s=15,
        )
        self.live[name] = self._client.submit_job(name, spec)

    def move(self):
        with suppress(ApiError, IndexError):  # It is not running, or there is nowhere to go.
            self._client.move_job(self._rng.choice(list(self.live)))

    def park(self):
        name = f"event-{next(self._events)}"
        probe = EventRequest(f"{name}-probe", PARK_DEADLINE_S, 10, drop_mw=9)
        if offer_mw := self._client.submit_event(probe).feasible_mw:
            event = EventRequest(name, PARK_DEADLINE_S, 10, drop_mw=0.95 * offer_mw)
            self.counts[f"events {self._client.submit_event(event).result}"] += 1

    def look(self, now):
        for name, before in list(self.live.items()):
            view = self.live[name] = self._client.job(name)
            self.counts["parkings"] += view.state == "parked" != before.state
            if view.checkpoint and view.checkpoint != before.checkpoint:
                self.acknowledged[name].append((now, view.checkpoint.progress_s / STEP_S))
            self._check_reason(view, now)
            if view.state == "failed":
                self._restart(view)
            elif view.state == "done":
                del self.live[name]

    def _restart(self, view):
        note(f"{view.id} has failed: {view.why}: {view.cause}")
        self.counts["jobs restarted by hand"] += 1
        if view.checkpoint:
            self._client.restart_job(view.id)
        else:
            del self.live[view.id], self.specs[view.id]
            if any(line.step for line in read_trace(self._shared, view.id)):
                self.findings.append(f"{view.id} failed for good with work done and none kept")

    def _check_reason(self, view, now):
        path = self._shared / "traces" / view.id
        size = path.stat().st_size if path.exists() else 0
        seen = self._sizes.setdefault(view.id, {"size": size, "at": now, "why": "", "said_at": now})
        if size != seen["size"]:
            seen.update(size=size, at=now)
        if view.why != seen["why"]:
            seen.update(why=view.why, said_at=now)
        still_s = now - max(seen["at"], seen["said_at"])
        if still_s > (2 * STALL_S if view.why in UNDER_WAY else FINISH_S if view.why else STALL_S):
            self.findings.append(f"{view.id} stood still for {still_s:.0f} s: {view}")
            note(self.findings[-1])
            seen["at"] = now


def read_trace(shared, name):
    path = shared / "traces" / name
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [Line(*json.loads(line)) for line in lines]


def judge(name, spec, trace, acknowledged, faults, counts):
    """Each process of a rank must begin after the last one ended, at the step that it reached."""
    yield from (f"{name} resumed from a torn state: {x}" for x in trace if x.what == "torn")
    for rank in range(spec.servers):
        lives = defaultdict(list)
        for line in trace:
            if line.rank == rank:
                lives[line.token, line.pid].append(line)
        for old, new in pairwise(lives.values()):
            last, first = old[-1], new[0]
            counts["new instances"] += rank == 0 and first.token != last.token
            kept = [step for at, step in acknowledged if at < first.at and spec.checkpoint == "api"]
            again = first.token == last.token and (spec.checkpoint, last.what) != ("exit", "saved")
            if first.at < last.at or first.token < last.token or again:
                yield f"{name} ran twice: {last}, {first}"
            elif first.step > last.step or first.step < max(kept, default=0) - 0.5:
                yield f"{name} did not resume from its checkpoint: {last}, {first}"
            elif first.step < last.step:
                if not (kind := _destroyed(spec, trace, last.token, first.at, faults)):
                    yield f"{name} lost {last.step - first.step} steps: {last}, {first}"
                counts[f"ranks back at their last checkpoint after {kind or 'no fault'}"] += 1


def _destroyed(spec, trace, token, until, faults):
    """The fault, if any, that took an instance's files, and so its work since its checkpoint."""
    lines = [line for line in trace if line.token == token]
    servers = {line.server for line in lines}
    for fault in faults:
        if fault.server in servers and fault.kind in ("old_disk", "empty_disk"):
            # With the API a program needs none of them, unless it was held for a move.
            since = lines[0].at if spec.checkpoint == "exit" else lines[-1].at - 5
            if since < fault.until < until + 1:
                return f"{fault.kind} ({spec.checkpoint})"
    return None


def run(*words, check=True):
    subprocess.run(words, check=check, capture_output=True)


def note(text):
    print(f"{time.strftime('%H:%M:%S')} {text}", flush=True)


def prepare(shared):
    shutil.copy(Path(__file__).with_name("job_faults_program.py"), shared / "program.py")
    shutil.copytree(Path(wattlease.job.__file__).parent, shared / "wattlease/job")
    for name in ("traces", "flags", "images"):
        (shared / name).mkdir()
    run("chmod", "-R", "a+rwX", shared)


def torment(box, operator, faults, rng, span_s):
    began = time.monotonic()
    due = {"fault": began + 5, "move": began + 5, "park": began + 60, "note": began + 300}
    while (now := time.monotonic()) < began + span_s:
        box.cluster.check()
        if len(operator.live) < JOBS:
            operator.submit(most_steps=min(2000, max(200, round(span_s / STEP_S / 3))))
        operator.look(now)
        faults.end_due(now)
        if now > due["fault"] and len(faults.open) < MOST_FAULTS:
            due["fault"] = now + rng.expovariate(1 / FAULT_EVERY_S)
            faults.begin([name for view in operator.live.values() for name in view.servers])
        if now > due["move"]:
            due["move"] = now + rng.expovariate(1 / MOVE_EVERY_S)
            operator.move()
        if now > due["park"]:
            due["park"] = now + PARK_EVERY_S
            operator.park()
        if now > due["note"]:
            due["note"] = now + 300
            note(f"{len(operator.specs)} jobs, {len(faults.all)} faults, {dict(operator.counts)}")
        time.sleep(0.5)


def let_finish(box, operator, faults):
    faults.end_due(float("inf"))
    for server in faults.servers:
        box.client.drain_node(server, drain=False)
    until = time.monotonic() + FINISH_S
    while operator.live and (now := time.monotonic()) < until:
        box.cluster.check()
        operator.look(now)
        time.sleep(0.5)
    operator.findings += [f"it never finished: {view}" for view in operator.live.values()]


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, default=Path("out/job-faults"))
    parser.add_argument("--own-mounts", action="store_true", help=argparse.SUPPRESS)
    given = parser.parse_args()
    if not given.own_mounts:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--own-mounts"])
    rng, options = Random(given.seed), Options(real_jobs=True)
    with tempfile.TemporaryDirectory() as top, Sandbox(parse(SCENARIO), given.out, options) as box:
        prepare(shared := Path(top))
        operator, faults = Operator(box.client, shared, rng), Faults(box, shared, rng)
        try:
            torment(box, operator, faults, rng, 60 * given.minutes)
            let_finish(box, operator, faults)
        finally:
            shutil.copytree(shared / "traces", given.out / "traces", dirs_exist_ok=True)
            (given.out / "faults.json").write_text(json.dumps(faults.all))
            faults.unmount()
        findings, counts = operator.findings, operator.counts
        for name, spec in operator.specs.items():
            trace = read_trace(shared, name)
            counts["steps"] += sum(line.what == "step" for line in trace)
            findings += judge(name, spec, trace, operator.acknowledged[name], faults.all, counts)
    logs = "".join(path.read_text() for path in given.out.glob("*.log"))
    for what in ("instance broken", "server blamed", "checkpoint given up"):
        counts[what] = logs.count(what)
    note(f"{len(operator.specs)} jobs; faults: {dict(Counter(x.kind for x in faults.all))}")
    for what, number in counts.items():
        print(f"{number:8} {what}")
    print(*findings, f"{len(findings)} findings", sep="\n")
    sys.exit(bool(findings))


if __name__ == "__main__":
    main()
