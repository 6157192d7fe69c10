"""The plant's meter and job history, and the promises that they alone can break.

Nothing here comes from `wattlease`: the rules are written from the drill's definitions.
"""

import json
from collections import deque
from dataclasses import dataclass
from pathlib import Path

import numpy as np

SLACK = 0.03
ROUNDING_S = 1e-3


@dataclass
class Meter:
    columns: dict[str, np.ndarray]

    @classmethod
    def read(cls, path):
        with open(path) as file:
            names = file.readline().strip().split(",")
            rows = np.loadtxt(file, delimiter=",", ndmin=2)
        return cls(dict(zip(names, rows.T, strict=True)))

    @property
    def t_s(self):
        return self.columns["t_s"]

    def watts(self, hall=None):
        return self.columns["site_w" if hall is None else f"hall{hall}_w"]

    def between(self, begin_s, end_s):
        return (self.t_s >= begin_s) & (self.t_s <= end_s)


def read_lines(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def of_type(lines, *kinds):
    return [line for line in lines if line["type"] in kinds]


def over_target(meter, hall, target_w, begin_s, end_s):
    """The times in a window at which the scope was more than 3% over its target."""
    return meter.t_s[meter.between(begin_s, end_s) & (meter.watts(hall) > target_w * (1 + SLACK))]


def steepest_rise(meter, power_back_s=()):
    """The largest rise within any second, and when it ended."""
    lows, worst = deque(), (0.0, 0.0)
    for t_s, watts in zip(meter.t_s.tolist(), meter.watts().tolist(), strict=True):
        if any(back_s <= t_s <= back_s + 2 for back_s in power_back_s):
            lows.clear()
            continue
        while lows and lows[-1][1] >= watts:
            lows.pop()
        lows.append((t_s, watts))
        while lows[0][0] < t_s - 1:
            lows.popleft()
        worst = max(worst, (watts - lows[0][1], t_s))
    return worst


def ramp(meter, lines, limit_mw_per_s):
    crashes = [line for line in of_type(lines, "fault") if line["kind"] == "crash"]
    rise_w, t_s = steepest_rise(meter, [line["t_s"] for line in crashes if line["phase"] == "end"])
    if rise_w > limit_mw_per_s * 1e6:
        yield "ramp", f"{rise_w / 1e6:.5f} MW in the second to {t_s:.2f} s, of {limit_mw_per_s}"


def instances(lines):
    running, newest = {}, {}
    for line in of_type(lines, "instance_start", "instance_stop", "checkpoint_ack"):
        job, token = line["job"], line["instance"]
        if line["type"] == "instance_start":
            if job in running:
                yield "instances", f"{line} while instance {running[job]} runs"
            if token <= newest.get(job, -1):
                yield "instances", f"{line} after instance {newest[job]}"
            running[job] = newest[job] = token
        elif line["type"] == "instance_stop":
            if running.pop(job, None) != token:
                yield "instances", f"{line} stops what was not running"
        elif token != newest.get(job):
            yield "instances", f"{line} acknowledges a stale instance"


def progress(lines):
    floor_s = {}
    for line in of_type(lines, "instance_start", "instance_stop", "checkpoint_ack"):
        job, at_s = line["job"], line["progress_s"]
        if at_s < floor_s.get(job, 0) - ROUNDING_S:
            yield "progress", f"{line} is behind {floor_s[job]}"
        if line["type"] == "checkpoint_ack" or line.get("why") in ("moved", "parked"):
            floor_s[job] = at_s


def copies(lines):
    for line in of_type(lines, "checkpoint_ack"):
        if len(set(line["stores"])) < 2:
            yield "copies", f"{line} is not on two machines"
    for line in of_type(lines, "copies_audit"):
        if line["lost"]:
            yield "copies", f"{line['lost']} checkpoints are lost"


def unpausable(meter, lines):
    if (paused := meter.columns["paused_unpausable"] > 0).any():
        yield "unpausable", f"an unpausable job is paused at {meter.t_s[paused][0]} s"
    fixed = {line["job"] for line in of_type(lines, "instance_start") if not line["pausable"]}
    for line in of_type(lines, "instance_stop"):
        if line["job"] in fixed and line["why"] not in ("done", "crashed"):
            yield "unpausable", f"{line} stops an unpausable job"


def jobs(meter, lines):
    for rule in (instances(lines), progress(lines), copies(lines), unpausable(meter, lines)):
        yield from rule
