"""What a client sees on a real local cluster: through failovers, floods and bursts.

python bench/api.py failover|flood|burst|commands [--scenario FILE] [--runs 10]
"""

import argparse
import asyncio
import multiprocessing
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import uvloop
from msgspec.structs import replace

from wattlease.api import ApiError, AsyncClient
from wattlease.model.api import EventRequest, GetStatus
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.local.sandbox import Sandbox, small_scenario
from wattlease_lab.scenario.schema import load

FLOODERS = 4
CONNECTIONS_EACH = 256
JOBS = 40_000


def report(label, times_s):
    median_ms, worst_ms = statistics.median(times_s) * 1e3, max(times_s) * 1e3
    print(f"{label}: median {median_ms:.0f} ms, worst {worst_ms:.0f} ms of {len(times_s)}")


def accept_s(box, name, baseline_mw):
    """From sending a small event to its acceptance."""
    began = time.perf_counter()
    event = box.client.submit_event(EventRequest(name, 10, 5, drop_mw=baseline_mw / 100))
    took_s = time.perf_counter() - began
    if event.result != "accepted":
        raise RuntimeError(f"refused: {event.reason}")
    box.client.cancel_event(name)
    return took_s


def failover(box, runs):
    for fault in ("kill", "pause", "cut"):
        times_s = []
        for run in range(runs):
            while any(node.role == "silent" for node in box.client.status().controllers):
                time.sleep(0.2)
            time.sleep(3)
            box.client.warm()
            status = box.client.status()
            box.begin_fault(fault, status.leader)
            times_s.append(accept_s(box, f"{fault}-{run}", status.baseline_mw))
            box.end_fault(fault, status.leader)
        report(f"leader {fault}, to acceptance", times_s)


def read_without_pause(profile, stop, served):
    async def reader(client):
        while not stop.is_set():
            try:
                await client.call(GetStatus())
            except ApiError:
                continue
            with served.get_lock():
                served.value += 1

    async def readers():
        async with AsyncClient(profile, retry=False) as client:
            await asyncio.gather(*(reader(client) for _ in range(64)))

    async def crowd():
        await asyncio.gather(*(readers() for _ in range(CONNECTIONS_EACH // 64)))

    uvloop.run(crowd())


def flood(box, runs):
    status = box.client.status()
    report("quiet", [accept_s(box, f"quiet-{n}", status.baseline_mw) for n in range(runs)])
    (leader,) = (node.api for node in box.cluster.site.controllers if node.name == status.leader)
    profile = replace(box.cluster.profile("read"), controllers=(leader,))
    context = multiprocessing.get_context("spawn")
    stop, served = context.Event(), context.Value("q")
    flooders = [
        context.Process(target=read_without_pause, args=(profile, stop, served), daemon=True)
        for _ in range(FLOODERS)
    ]
    began_term = status.term
    for process in flooders:
        process.start()
    time.sleep(5)
    began, served_before, times_s = time.perf_counter(), served.value, []
    for run in range(runs):
        times_s.append(accept_s(box, f"flood-{run}", status.baseline_mw))
        time.sleep(0.5)
    per_s = (served.value - served_before) / (time.perf_counter() - began)
    stop.set()
    for process in flooders:
        process.join()
    report(f"{FLOODERS * CONNECTIONS_EACH} connections reading {per_s:.0f} a second", times_s)
    print(f"elections: {box.client.status().term - began_term}")


def burst(box, _):
    spec, status = JobSpec(box.cluster.site.workloads[0].name), box.client.status()

    async def submit():
        async with AsyncClient(box.cluster.profile()) as client:
            began, times_s = time.perf_counter(), []
            jobs = asyncio.gather(*(client.submit_job(f"b{n}", spec) for n in range(JOBS)))
            while not jobs.done():
                name = f"burst-{len(times_s)}"
                times_s.append(await asyncio.to_thread(accept_s, box, name, status.baseline_mw))
                await asyncio.wait([jobs], timeout=1)
            await jobs
            print(f"{JOBS} jobs in {time.perf_counter() - began:.1f} s")
            report("acceptance meanwhile", times_s)

    uvloop.run(submit())
    print(f"elections: {box.client.status().term - status.term}")


def commands(box, runs):
    program = Path(sys.executable).with_name("wattlease")
    config = box.cluster.folders.credentials.profile_file("operator")
    event = "event submit --drop 1kW --within 10s --hold 1s"
    for line in ("--help", "status", "offer --format json", event, "job list"):
        times_s = []
        for _ in range(runs):
            began = time.perf_counter()
            env = {"WATTLEASE_CONFIG": str(config)}
            subprocess.run([program, *line.split()], env=env, check=True, capture_output=True)
            times_s.append(time.perf_counter() - began)
        report(f"wattlease {line}", times_s)


def main():
    parts = {part.__name__: part for part in (failover, flood, burst, commands)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=parts)
    parser.add_argument("--scenario", type=Path)
    parser.add_argument("--runs", type=int, default=10)
    options = parser.parse_args()
    scenario = load(options.scenario) if options.scenario else small_scenario()
    with tempfile.TemporaryDirectory() as folder, Sandbox(scenario, Path(folder)) as box:
        for name in options.parts:
            parts[name](box, options.runs)


if __name__ == "__main__":
    main()
