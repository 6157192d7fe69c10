"""Real programs at a share of a quarter: `python bench/throttle.py [--hold-s 600] [CASE ...]`.

As root, with LAMMPS, Open MPI and PyTorch. The cases run side by side, each on three cores of its
own. Each job is throttled by a real agent and guard, whose server has no lease and takes no cap.
Both are then killed, and stay dead for the whole hold. Shares are of the same job's free runs just
before and after. The result is compared with that of an undisturbed run of as many steps.
"""

import argparse
import os
import random
import re
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPConnection
from pathlib import Path
from statistics import fmean, median

from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parents[1]))

from tests.runner import examples
from tests.runner import test_throttled_programs as programs
from tests.runner.harness import (
    Yard,
    eventually,
    is_throttled,
    job_python,
    steps,
    stop,
    throttle,
    throttle_of,
)
from tests.runner.slices import SHARE, Servers, cpu_s, slicers, workers
from wattlease.model.jobs import JobSpec

FREE_S = 15
CORES = 3
REQUESTS_PER_S = 30


@contextmanager
def site(names, cgroups):
    yard = Yard(Path(tempfile.mkdtemp(prefix="wattlease-bench-")))
    try:
        with tempfile.TemporaryDirectory() as folder:
            yield yard, Servers(yard, Path(folder), names, cgroups)
    finally:
        for runner in yard.runners:
            stop(runner)
        shutil.rmtree(yard.folder, ignore_errors=True)


def throttle_and_die(servers):
    with servers.daemons():
        eventually(lambda: all(map(is_throttled, servers.runners)))
        time.sleep(2)
    assert {throttle_of(runner).share() for runner in servers.runners} == {SHARE}


def rates(count, ranks, yard, seconds):
    """Steps a second, the job's cores, and its slicers' cores."""
    counts = count, lambda: cpu_s(ranks), lambda: cpu_s(slicers(yard.folder))
    ends = []
    for wait_s in (0, seconds):
        time.sleep(wait_s)
        last = count()
        eventually(lambda last=last: count() != last)  # Steps are printed in batches.
        ends.append((time.monotonic(), *(each() for each in counts)))
    took_s, *grown = (after - before for before, after in zip(*ends, strict=True))
    return [each / took_s for each in grown]


def hold(yard, servers, count, ranks, hold_s):
    before = rates(count, ranks, yard, FREE_S)
    throttle_and_die(servers)
    speed, cores, kept = rates(count, ranks, yard, hold_s)
    for runner in servers.runners:
        throttle(runner, 1)
    after = rates(count, ranks, yard, FREE_S)
    free_speed, free_cores, idle = map(fmean, zip(before, after, strict=True))
    return (
        f"speed {speed / free_speed:.1%}, CPU {cores / free_cores:.1%} "
        f"(free: {before[0]:.0f} and {after[0]:.0f} steps/s); a server's slicers "
        f"{kept / len(servers.runners):.1%} of a core, {idle / len(servers.runners):.1%} when free"
    )


def lammps(hold_s, cgroups):
    with site("a", cgroups) as (yard, servers):
        [runner] = servers.runners
        servers.launch(replace(examples.lammps(yard, "held.dump", 10**9), checkpoint="none"))

        def count():
            return int(["0", *re.findall(r"^ *(\d+) .*\nLoop time", runner.log(1), re.M)][-1])

        eventually(lambda: runner.scan() and count())
        said = hold(yard, servers, count, workers("lmp", yard.folder, 2), hold_s)
        return said, programs.ends_as_undisturbed_lammps(yard, runner)


def ddp(hold_s, names, cgroups):
    with site(names, cgroups) as (yard, servers):
        launcher = (job_python(),) if len(names) > 1 else (*programs.torchrun(), *programs.ALONE)
        spec = replace(programs.gang(yard, (*launcher, *programs.ddp(yard))), servers=len(names))
        servers.launch(spec)
        first = servers.runners[0]
        eventually(lambda: all(x.scan() for x in servers.runners) and steps(first), 120)
        ranks = workers("plain_ddp.py", yard.folder, 2)
        said = hold(yard, servers, lambda: steps(first), ranks, hold_s)
        return said, programs.ends_as_undisturbed_ddp(yard, servers.runners, spec)


def latencies_ms(port, seconds):
    """Requests come at random moments, and each is timed from when it was due."""

    def ask(due):
        connection = HTTPConnection("127.0.0.1", port)
        connection.request("GET", "/")
        assert connection.getresponse().status == 204
        connection.close()
        return 1000 * (time.monotonic() - due)

    asked, due = [], time.monotonic()
    with ThreadPoolExecutor(64) as pool:
        for _ in range(int(seconds * REQUESTS_PER_S)):
            due += random.expovariate(REQUESTS_PER_S)
            time.sleep(max(due - time.monotonic(), 0))
            asked.append(pool.submit(ask, due))
    took = sorted(each.result() for each in asked)
    return (
        f"median {median(took):.0f}, p99 {took[len(took) * 99 // 100]:.0f}, most {took[-1]:.0f} ms"
    )


def http(hold_s, cgroups):
    with site("a", cgroups) as (yard, servers):
        [runner] = servers.runners
        program = shutil.copy(Path(__file__).with_name("programs") / "http_service.py", yard.folder)
        servers.launch(JobSpec("w", (job_python(), program)))
        port = int(eventually(lambda: runner.scan() and runner.log(1)))
        free = latencies_ms(port, FREE_S)
        throttle_and_die(servers)
        held = latencies_ms(port, hold_s)
        return f"{held} (free: {free})", is_throttled(runner) and runner.scan().exit_code is None


CASES = {
    "lammps-quota": (lammps, True),
    "lammps-signals": (lammps, False),
    "ddp-quota": (ddp, "a", True),
    "ddp-gang-freezer": (ddp, "ab", True),
    "ddp-gang-signals": (ddp, "ab", False),
    "http-quota": (http, True),
    "http-signals": (http, False),
}


def run(name, cores, hold_s):
    os.sched_setaffinity(0, cores)
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
    case, *terms = CASES[name]
    return case(hold_s, *terms)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--hold-s", type=float, default=600)
    given, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    shares = [cores[at : at + CORES] for at in range(0, len(cores) - CORES + 1, CORES)]
    if len(shares) < len(given.cases):
        parser.error(f"{len(given.cases)} cases need {CORES * len(given.cases)} cores: name fewer")
    with ProcessPoolExecutor(len(given.cases)) as pool:
        runs = {
            x: pool.submit(run, x, own, given.hold_s)
            for x, own in zip(given.cases, shares, strict=False)
        }
        results = {name: each.result() for name, each in runs.items()}
    for name, (said, right) in results.items():
        print(f"{name}: {said}; {'right' if right else 'WRONG'}")
    sys.exit(not all(right for _, right in results.values()))


if __name__ == "__main__":
    main()
