"""What an answer costs the root, and the slowest of its cells, from 16,000 to a million servers.

python bench/cells.py [--servers 150000 1000000] [--cell-servers 16000]

A real root and real cells run on a virtual clock, with arrays in place of relays, agents and
stores, as in leader.py. Messages between them are encoded and decoded, and arrive at once. The
hottest 5% are cut off and a one-second event is asked for. Then the root is replaced, and then one
cell's planner. Times are of each process's own steps.
"""

import gc
import time
from collections import defaultdict, deque
from datetime import timedelta
from functools import partial
from math import ceil
from random import Random
from types import SimpleNamespace

import msgspec
import numpy as np
import shared
from array_servers import SHARD, ArrayServers
from leader import DAY, DROP_W, LONGEST_START_S, MOST_TICKS, STEP_S, sized
from msgspec.structs import replace

from wattlease import raft
from wattlease.cell.core import CellCore, ToCell
from wattlease.control.host import Lap
from wattlease.daemons.controller import WORKING_BYTES_PER_SERVER
from wattlease.ledger.state import encode
from wattlease.model import api, views
from wattlease.model.jobs import Shard
from wattlease.model.site import SILENT_SHARE
from wattlease.root.replica import RootReplica, ToRoot
from wattlease.system.heap import keep_warm
from wattlease_lab.scenario.cells import CellGenesis, with_stores_for

ROOT = "controller-0"
_DECODE = {
    True: msgspec.msgpack.Decoder(ToRoot).decode,
    False: msgspec.msgpack.Decoder(ToCell).decode,
}


class Host:
    """Of the root, or of one planner."""

    def __init__(self, rig, name, agents=None):
        self._rig, self._name, self._agents, self.written = rig, name, agents, []

    def send(self, to, message):
        rig = self._rig
        if to == ROOT or to.startswith("planner"):
            rig.mail.append((self._name, to, encode(message)))
        else:
            rig.for_agents.append((self._agents, to, message))
            if getattr(message, "table", None):
                rig.note_orders(self._name)

    def write(self, write):
        self.written.append(write.id)

    def calendar(self):
        return DAY + timedelta(seconds=self._rig.now)

    def log(self, event, **fields):
        if "error" in fields:
            raise RuntimeError(f"{event}: {fields['error']}")

    def connected(self, peer):
        return True

    def stopwatch(self):
        return Lap(self._rig.now, 0.0)

    def make_snapshot(self, make):
        """The daemon makes it in another process."""


class Rig:
    def __init__(self, scenario, count):
        genesis = CellGenesis(with_stores_for(scenario, count), count)
        self.now, self.mail, self.for_agents, self.phase = 0.0, deque(), [], "start"
        self.steps_s = defaultdict(lambda: defaultdict(list))
        """By phase, and then by process."""
        self.ordered_s, self._began = {}, 0.0
        self.least_grant_s = float("inf")
        """The least time that any relay's grant had left."""
        site = replace(genesis.site, controllers=genesis.site.controllers[:1])
        state = genesis.seed(lambda *copy: Shard(*SHARD, copy[-1]), DAY)
        disk, self._host = raft.genesis([raft.Member(ROOT, "")], encode(state)), Host(self, ROOT)
        rng, self.jobs = Random(scenario.seed), len(genesis.running)
        self.root = RootReplica(site, genesis.cells, genesis.parts, ROOT, disk, self._host, rng, 0)
        self.cores, self.agents, self.cells = {ROOT: self.root}, {}, genesis.cells
        running = defaultdict(list)
        for job in genesis.running:
            part = genesis.parts[cell := genesis.cell_of(job.servers[0]).name]
            rows = tuple(part.index_of[site.servers[row].name] for row in job.servers)
            running[cell].append(replace(job, servers=rows))
        for cell in genesis.cells:
            part = genesis.parts[cell.name]
            own = SimpleNamespace(site=part, running=running[cell.name])
            agents = self.agents[cell.name] = ArrayServers(own, rng.getrandbits(32))
            # Only the first cell's standby is needed, and each holds a ledger.
            for name in cell.planners[: 2 if cell is genesis.cells[0] else 1]:
                host, own_rng = Host(self, name, agents), Random(rng.random())
                self.cores[name] = CellCore(part, cell, site.silent_budget, name, host, own_rng)
        gc.disable()  # One heap has every process's objects here, so a collection is nobody's.
        keep_warm(WORKING_BYTES_PER_SERVER * scenario.servers // count)

    def note_orders(self, name):
        if self.phase == "answer" and name not in self.ordered_s:
            self.ordered_s[name] = time.thread_time() - self._began

    def ask(self, phase, request, kind):
        """The answer, and the virtual time that it took."""
        outcomes, since, self.phase = [], self.now, phase
        asking = partial(self.root.request, role="operator")
        self._step(ROOT, asking, request, "bench", outcomes.append)
        self.run(phase, 5, outcomes)
        return msgspec.json.decode(outcomes[0], type=kind), self.now - since

    def status(self):
        return self.ask("status", api.GetStatus(), views.Status)[0]

    def settle(self):
        self.run("start", 25)
        while not self.status().steady and self.now < LONGEST_START_S:
            self.run("start", 1)

    def power_w(self):
        return sum(agents.power_w(self.now) for agents in self.agents.values())

    def planner_of(self, cell):
        return next((x for x in cell.planners if x in self.cores and self.cores[x].leader), None)

    def run(self, phase, seconds, until=()):
        self.phase, end = phase, self.now + seconds
        while self.now < end and not until:
            self._deliver()
            for cell in self.cells:
                if name := self.planner_of(cell):
                    self._hear_agents(name, self.agents[cell.name])
            for name, core in self.cores.items():
                for _ in range(MOST_TICKS):
                    if core.wake_at <= self.now:
                        self._step(name, core.tick)
                        self._deliver()
            self.now += STEP_S

    def _hear_agents(self, name, agents):
        while agents.answers:
            self._step(name, self.cores[name].receive, *agents.answers.pop(0))
        for relay in (x for x in agents.relays if x.digest_at <= self.now):
            if self.phase != "start":
                self.least_grant_s = min(self.least_grant_s, relay.granted_until - self.now)
            self._step(name, self.cores[name].receive, relay.name, relay.digest(self.now))

    def _deliver(self):
        while self.mail or self._host.written:
            if self.mail:
                sender, to, data = self.mail.popleft()
                if to in self.cores:
                    self._step(to, self._receive, to, sender, data)
            else:
                self._step(ROOT, self.root.written, self._host.written.pop(0))

    def _receive(self, to, sender, data, now):
        self.cores[to].receive(sender, _DECODE[to == ROOT](data), now)

    def _step(self, name, call, *given):
        self._began = time.thread_time()
        call(*given, self.now)
        self.steps_s[self.phase][name].append(time.thread_time() - self._began)
        sent, self.for_agents = self.for_agents, []
        for agents, to, message in sent:
            agents.hear(to, message, self.now)

    def of_the_root(self, phase, combine=sum):
        return combine(self.steps_s[phase][ROOT])

    def of_cells(self, phase, combine=sum):
        return [combine(each) for name, each in self.steps_s[phase].items() if name != ROOT]


def cut_the_hottest(rig, servers):
    wants_w = np.concatenate([agents.rows["want_w"] for agents in rig.agents.values()])
    least_w = np.sort(wants_w)[-int(servers * SILENT_SHARE)]
    for agents in rig.agents.values():
        agents.cut[:] = agents.rows["want_w"] >= least_w


def measure(scenario, cell_servers):
    rig = Rig(scenario, max(ceil(scenario.servers / cell_servers), 1))
    rig.settle()
    rig.run("idle", 3)
    offer, _ = rig.ask("offer", api.GetOffer(), views.Offer)
    baseline_w, drop_w = rig.power_w(), DROP_W[scenario.name] * scenario.servers
    cut_the_hottest(rig, scenario.servers)
    rig.run("cut", 0.1)
    request = api.SubmitEvent(api.EventRequest("e", 1, 12, drop_mw=drop_w / 1e6))
    event, answer_s = rig.ask("answer", request, views.EventView)
    rig.run("hold", 3)
    rig.root.node.stand_again(rig.now)
    rig.run("new root", 1)
    del rig.cores[rig.planner_of(rig.cells[0])]
    for agents in rig.agents.values():
        agents.lapse()
    rig.run("new planner", 1.5)
    rig.run("later", 3)
    timing = rig.root.site.timing
    leased = rig.least_grant_s > timing.spread_s + timing.renew_s
    status = rig.status()
    kept = event.result == "accepted" and rig.power_w() <= (baseline_w - drop_w) * 1.03
    return kept and leased, {
        "cells": (len(rig.cells), ""),
        "jobs": (rig.jobs, ""),
        **{f"offer in {x.deadline_s:g} s": (x.firm_mw, "MW") for x in offer.firm[:4]},
        "work that is lost in the event": (1 - status.work_share, "%"),
        "drop, of what was asked": ((baseline_w - rig.power_w()) / drop_w, "%"),
        "the root's CPU for an answer": (rig.of_the_root("answer"), "ms"),
        "the root's longest step in it": (rig.of_the_root("answer", max), "ms"),
        "the slowest cell, from its share to its orders": (max(rig.ordered_s.values()), "ms"),
        "the slowest cell's CPU for an answer": (max(rig.of_cells("answer")), "ms"),
        "waiting for relays' digests in it": (answer_s, "ms"),
        "the root's CPU for a firm offer": (rig.of_the_root("offer"), "ms"),
        "the slowest cell's CPU for a firm offer": (max(rig.of_cells("offer")), "ms"),
        "the root's longest step for a status": (rig.of_the_root("status", max), "ms"),
        "the root's CPU at rest": (rig.of_the_root("idle") / 3, "cores"),
        "the root's CPU in the event": (rig.of_the_root("hold") / 3, "cores"),
        "the root's longest step in the event": (rig.of_the_root("hold", max), "ms"),
        "the slowest cell's CPU at rest": (max(rig.of_cells("idle")) / 3, "cores"),
        "the slowest cell's CPU in the event": (max(rig.of_cells("hold")) / 3, "cores"),
        "the least that a relay's grant had left": (rig.least_grant_s, "s", min),
        "a new root's longest step": (rig.of_the_root("new root", max), "ms"),
        "a new planner's longest step": (max(rig.of_cells("new planner", max)), "ms"),
    }


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--servers", type=shared.positive, nargs="+", default=(16_000, 150_000))
    parser.add_argument("--cell-servers", type=shared.positive, default=16_000)
    parser.add_argument("--scenario", choices=DROP_W, default="rated")
    given = parser.parse_args()
    run, table = partial(measure, cell_servers=given.cell_servers), shared.Table(given)
    scenarios = [
        sized(given.scenario, n, seed) for n in given.servers for seed in shared.seeds(given)
    ]
    for scenario, (kept, figures) in shared.side_by_side(table, run, scenarios, 1):
        label = f"{scenario.servers:,} servers"
        table.require(kept, f"{label}, seed {scenario.seed}: refused, missed, or leases lapsed")
        for name, figure in figures.items():
            table.add(f"{label}: {name}", *figure)
    table.finish()


if __name__ == "__main__":
    main()
