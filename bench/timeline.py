"""What it costs the leader to time an event, before its answer and after.

python bench/timeline.py [--servers 12000 300000]

The leader is that of `leader.py`. It is asked for a drop that takes orders to most servers, with
the hottest 5% cut off, so that the servers are watched for as long as they ever are.
"""

import time
from collections import defaultdict

import msgspec
import numpy as np
import shared
from leader import Rig, sized

from wattlease.model import api
from wattlease.model.site import SILENT_SHARE

DROP_W = 500
"""For each server."""
HOOKS = "take", "judged", "decided", "logged", "carried_out", "written", "hear", "tick"


def time_hooks(rig, calls_s):
    """By the rig's phase. Each figure includes the reading of the clock."""

    def timed(hook):
        def call(*given):
            began = time.thread_time()
            hook(*given)
            calls_s[rig.phase].append(time.thread_time() - began)

        return call

    timelines = rig.replica.leader.timelines
    for name in HOOKS:
        setattr(timelines, name, timed(getattr(timelines, name)))


def measure(scenario):
    rig, calls_s = Rig(scenario), defaultdict(list)
    rig.run("start", 25)
    while not rig.is_steady():
        rig.run("start", 1)
    time_hooks(rig, calls_s)
    rig.run("idle", 2)
    hottest = np.argsort(-rig.agents.rows["want_w"])[: int(scenario.servers * SILENT_SHARE)]
    rig.agents.cut[hottest] = True
    request = api.EventRequest("e", 10, 12, drop_mw=DROP_W * scenario.servers / 1e6)
    rig.run("answer", 10, rig.ask(api.SubmitEvent(request)))
    rig.run("after", 5)
    timeline = rig.replica.state.events["e"].timeline
    return timeline.servers, {
        "servers timed": (timeline.servers and timeline.servers.ordered, "servers"),
        "the leader's time until the answer": (sum(rig.steps_s["answer"]), "ms"),
        "  of that, for the timeline": (sum(calls_s["answer"]), "ms"),
        "afterwards, in all": (sum(calls_s["after"]), "ms"),
        "  the longest step": (max(calls_s["after"]), "ms"),
        "at rest, each second": (sum(calls_s["idle"]) / 2, "ms"),
        "size in the log": (len(msgspec.msgpack.encode(timeline)), "bytes"),
    }


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--servers", type=shared.positive, nargs="+", default=(12_000, 300_000))
    given = parser.parse_args()
    table = shared.Table(given)
    scenarios = [sized("fast", n, seed) for n in given.servers for seed in shared.seeds(given)]
    for scenario, (servers, figures) in shared.side_by_side(table, measure, scenarios, 1):
        label = f"{scenario.servers:,} servers"
        table.require(servers, f"{label}, seed {scenario.seed}: no server was timed")
        for name, figure in figures.items():
            table.add(f"{label}: {name}", *figure)
    table.finish()


if __name__ == "__main__":
    main()
