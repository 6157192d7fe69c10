"""What slices take from real GPU programs, and what the stop measurement makes of it.

    python bench/gpu_slices.py --python /path/to/python-with-torch-and-jax [KIND ...]

It only reads the GPU's power. The jobs run under the product's runner and slicers.
docs/stops.md has the results on an H200.
"""

import argparse
import json
import os
import shutil
import tempfile
import time
from pathlib import Path
from statistics import fmean, median

import pynvml
from programs.gpu_training import KINDS

from wattlease.agent.stop_meter import StopMeter
from wattlease.agent.stop_watch import StopWatch
from wattlease.devices.chips import SAMPLE_S, Bank, ChipControl
from wattlease.devices.nvml import NvidiaDriver
from wattlease.devices.power import ServerPower
from wattlease.model.jobs import JobSpec
from wattlease.model.site import ServerType
from wattlease.model.stop_curves import StopReading, measure_stop
from wattlease.model.tasks import MeasureStop, Start
from wattlease.model.timing import Ratings
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings
from wattlease.system import clock

READ_S = 0.05
METER_LAG_S = 0.1
"""NVML's instant reading changes about this often."""
SETTLE_S = 0.2
TOP = 0.9
"""No cap is set, so a program at work draws at least this share of its mean."""
PERIODS = 6
STARTUP_S = 120


class AgentView:
    """What an agent would measure, through its own slower meter, of stop after stop."""

    def __init__(self, gpu, runner, idle_w, busy_w):
        self._runner, self._watch = runner, StopWatch(runner)
        self._kind = ServerType("gpu", idle_w, *gpu.range_w())
        self._power = ServerPower(ChipControl([Bank(lambda: ([gpu], []))], 0.0), self._kind, ())
        self._task = MeasureStop(1, 1, busy_w, TOP * busy_w)
        self._meter = None
        self.measures = []

    def read(self):
        now, ratings = clock.now(), Ratings(meter_lag_s=METER_LAG_S + SAMPLE_S)
        self._meter = self._meter or StopMeter(self._task, self._kind, ratings, now)
        self._watch.follow(self._runner.scan(), now)
        self._meter.read(self._power.read_w(), self._watch.stopped_s(now), self._watch, now)
        if self._meter.answer:
            self.measures += filter(None, [self._meter.answer.measure])
            self._meter = None


def watch(gpu, runner, seconds, also=lambda: None):
    readings, until = [], runner.calendar() + seconds
    while (now := runner.calendar()) < until:
        readings.append((now, gpu.draw_w()))
        also()
        time.sleep(READ_S)
    return readings


def wait_for_steps(runner):
    until = time.monotonic() + STARTUP_S
    while "step " not in runner.log(1):
        if runner.scan().exit_code is not None or time.monotonic() > until:
            raise RuntimeError(runner.log(1))
        time.sleep(0.2)


def run(gpu, python, kind, least_run, cgroups, idle_w):
    folder = Path(tempfile.mkdtemp())
    folder.chmod(0o755)
    program = shutil.copy(Path(__file__).with_name("programs") / "gpu_training.py", folder)
    env = {name: os.environ[name] for name in ("PATH", "LD_LIBRARY_PATH") if name in os.environ}
    spec = JobSpec(kind, (python, program, kind), pause="slice", least_run=least_run, env=env)
    runner = ProcessRunner(folder / "jobs", "bench", JobSettings(cgroups=cgroups))
    runner.launch(Start(0, 1, 1, "bench", spec, 0, ("localhost",)))
    try:
        wait_for_steps(runner)
        busy = watch(gpu, runner, 4)[-50:]
        agent = AgentView(gpu, runner, idle_w, fmean(watts for _, watts in busy))
        runner.pause()
        pattern = runner.scan().pattern
        sliced = watch(gpu, runner, (PERIODS + 3) * pattern.period_s, agent.read)
        runner.resume()
        after = watch(gpu, runner, 2)[-15:]
        if runner.scan().exit_code is not None:
            raise RuntimeError(runner.log(1))
        return pattern, agent.measures, busy, sliced, after
    finally:
        runner.stop("done")
        while runner.scan() is not None:
            time.sleep(0.05)
        shutil.rmtree(folder, ignore_errors=True)


def describe(pattern, busy, sliced, after, idle_w):
    busy_w, period_s = fmean(watts for _, watts in busy), pattern.period_s
    begun = sliced[0][0] + period_s
    first_end = begun + (pattern.run_s - pattern.position_s(begun)) % period_s
    measures, drawn = [], []
    for number in range(PERIODS):
        edge = first_end + number * period_s + METER_LAG_S
        inside = [(at - edge, watts) for at, watts in sliced if -READ_S <= at - edge <= period_s]
        readings = [StopReading(at, (watts - idle_w) / (busy_w - idle_w)) for at, watts in inside]
        measures += filter(None, [measure_stop(readings, TOP, SETTLE_S, pattern)])
        drawn += [watts for at, watts in inside if at >= 0]
    lags, lefts, overruns = zip(*(each.values for each in measures), strict=True)
    on = min(1, (pattern.run_s + median(overruns)) / period_s)
    predicted_w = idle_w + (busy_w - idle_w) * (on + (1 - on) * median(lefts))
    return (
        f"duty {pattern.duty:.2f}: busy {busy_w:.0f} W, sliced {fmean(drawn):.0f} W, "
        f"predicted {predicted_w:.0f} W, resumed {fmean(watts for _, watts in after):.0f} W; "
        f"{len(measures)} stops: lag {min(lags):.2f}-{max(lags):.2f} s, "
        f"overrun {min(overruns):.2f}-{max(overruns):.2f} s, left {max(lefts):.2f} at most"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=list(KINDS))
    parser.add_argument("--python", required=True)
    parser.add_argument("--idle-w", type=float, default=130, help="with a program loaded")
    parser.add_argument("--least-run", type=float, default=0.25)
    parser.add_argument("--signals", action="store_true", help="do without cgroups")
    parser.add_argument("--readings", type=Path, default=os.devnull, help="appends JSON lines")
    given = parser.parse_args()
    gpu = NvidiaDriver(lambda: pynvml).boards()[0]
    print(f"{gpu.model}, empty: {gpu.draw_w():.0f} W", flush=True)
    for kind in given.kinds:
        options = given.least_run, not given.signals, given.idle_w
        pattern, measures, *watched = run(gpu, given.python, kind, *options)
        with given.readings.open("a", encoding="utf-8") as file:
            print(json.dumps([kind, pattern.run_s, *watched]), file=file)
        print(f"{kind:19}{describe(pattern, *watched, given.idle_w)}", flush=True)
        found = ", ".join("/".join(f"{value:.2f}" for value in each.values) for each in measures)
        print(f"{'':19}the agent's lag/left/overrun: {found}", flush=True)


if __name__ == "__main__":
    main()
