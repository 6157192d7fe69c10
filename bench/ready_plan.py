"""Planning when an event arrives, against a ladder of pauses held ready in the relays.

python bench/ready_plan.py real [--events 30]    # 12,000 servers, real processes, ways in turn
python bench/ready_plan.py steps [--servers N]   # one controller's CPU time; the relays are fakes
python bench/ready_plan.py sim [--fleet fast]    # delivery and work lost, at 1,200 servers
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from random import Random

import fleets
import live
import msgspec
import numpy as np
import shared
from msgspec.structs import replace

from wattlease import raft
from wattlease.control import ladder
from wattlease.control.replica import Replica
from wattlease.drill.genesis import Genesis
from wattlease.ledger.state import encode
from wattlease.model import api, leases
from wattlease.model.jobs import Shard
from wattlease.plant import board as at
from wattlease.runtime import clock
from wattlease.sim.plan import Plan
from wattlease.sim.run import Run

WAYS = "plan", "level", "trigger"
WATCH_S = 1.5


def real_event(table, box, board, way, name, drop_mw):
    stamps = np.asarray(board.all_words).reshape(at.WORDS, -1)[at.CAP : at.PAUSE + 1]
    before, first_s = stamps.copy(), np.full(stamps.shape, np.inf)
    began_s, power = clock.now() - board.epoch, []
    with ThreadPoolExecutor(1) as pool:
        asked = pool.submit(box.client.submit_event, api.EventRequest(name, 1, 60, drop_mw))
        while (now_s := clock.now() - board.epoch) < began_s + WATCH_S:
            time.sleep(0.02)
            seen = stamps.copy()
            at_s = np.where(seen != before, (seen >> at.VALUE_BITS) / at.TICKS_PER_S, np.inf)
            first_s = np.minimum(first_s, at_s)
            if now_s > began_s + 0.1:
                total_w = sum(box._run(box.cluster.draws_w()))
                power.append((clock.now() - board.epoch - began_s, total_w))
    event, label = asked.result(), f"{drop_mw} MW, {way}"
    table.require(event.result == "accepted", f"{name} was refused: {event.reason}")
    if event.result != "accepted":
        return
    box.client.cancel_event(name)
    pauses_s, any_s = (s[np.isfinite(s)] - began_s for s in (first_s[1], first_s.min(axis=0)))
    for what, taken_s in (("first", min), ("median", np.median), ("last", max)):
        table.add(f"{label}: {what} pause", taken_s(pauses_s), "ms")
    table.add(f"{label}: last agent", any_s.max(), "ms")
    table.add(f"{label}: servers paused", len(pauses_s))
    met_s = (t_s for t_s, total_w in power if total_w <= event.target_mw * 1.03e6)
    table.add(f"{label}: to target", next(met_s, WATCH_S), "ms")


def real(table, given, seed):
    with live.open_site("ready-plan", seed, given.out) as box:
        board = at.Board.open(Path(box.cluster.blueprint.board))
        box.client.warm()
        for number in range(given.events):
            while not live.until_whole(box).steady:
                time.sleep(0.1)
            time.sleep(1.5 * ladder.REFRESH_S)
            way, drop_mw = WAYS[number % 3], (6, 20)[number // 3 % 2]
            real_event(table, box, board, way, f"{way}-{number}", drop_mw)
            time.sleep(box.cluster.site.ratings.cap_check_s)
        box.cluster.check()


class Rig:
    """The host of a lone controller, whose servers all do at once as they are told."""

    has_switches = True

    def __init__(self, scenario):
        genesis = Genesis(scenario)
        self.site = site = replace(genesis.site, controllers=genesis.site.controllers[:1])
        self.now, self.writes, self.grants, self.spent_s, self.sent = 1.0, [], [], 0.0, []
        self.served = [np.array(site.served_by(n)) for n in range(len(site.relays))]
        self.tables = [0] * len(site.relays)
        rows = self.rows = np.zeros(len(site.servers), leases.READING_FIELDS)
        rows["server"], rows["session"], rows["version"] = np.arange(len(rows)), 1, 1
        rows["flags"], rows["speed"], rows["term"] = leases.LEASED, -1, 2
        rows["cap_w"] = [site.type_named[each.type].peak_w for each in site.servers]
        rows["draw_w"] = [site.type_named[each.type].idle_w for each in site.servers]
        for job in genesis.running:
            servers = list(job.servers)
            rows["token"][servers], rows["phase"][servers] = job.token, leases.Phase.RUNNING
            rows["flags"][servers] |= leases.RUN
            busy_w = site.workload_named[job.spec.workload].busy_w
            rows["want_w"][servers] = rows["draw_w"][servers] = busy_w
        state = genesis.seed(lambda _key, _token, _data, to: Shard(1, b"", to), self.calendar())
        name = site.controllers[0].name
        self.disk = raft.genesis([raft.Member(name, "")], encode(state))
        self.restart()

    def restart(self):
        name, self.tables = self.site.controllers[0].name, [0] * len(self.tables)
        self.replica = Replica(self.site, name, self.disk.copy(), self, Random(self.now), self.now)

    def calendar(self):
        return datetime(2030, 1, 1, tzinfo=UTC) + timedelta(seconds=self.now)

    def send(self, to, message):
        if isinstance(message, leases.Grant):
            size = len(msgspec.msgpack.encode(message))
            self.sent.append((time.process_time(), size, bool(message.table or message.level)))
            self.grants.append((int(to.split("-")[1]), message))

    def write(self, write):
        self.writes.append(write.id)

    def log(self, event, **fields):
        """Nothing is kept."""

    def read_switch(self, server):
        self.replica.switch_read(server, True, self.now)

    def call(self, method, *arguments):
        began = time.process_time()
        method(*arguments, self.now)
        self.spent_s += time.process_time() - began

    def run_for(self, seconds):
        for step in range(round(seconds * 100)):
            self.now += 0.01
            if self.replica.wake_at <= self.now:
                self.call(self.replica.tick)
            while self.writes:
                self.call(self.replica.written, self.writes.pop(0))
            while self.grants:
                relay, grant = self.grants.pop(0)
                if grant.table:
                    orders = np.frombuffer(grant.table, leases.ORDER_FIELDS)
                    self.rows["sequence"][self.served[relay]] = orders["sequence"]
                    self.tables[relay] = grant.table_number
                    self.digest(relay, self.served[relay][orders["push"]])
            for relay in range(step % 25, len(self.served), 25):
                # Every server reports once a second.
                self.digest(relay, self.served[relay][step // 25 % 4 :: 4])

    def digest(self, relay, servers):
        servers = servers[servers * len(self.served) // len(self.rows) == relay]
        self.rows["heard"][servers] = self.now
        self.rows["counter"][servers] += 1
        head = self.site.digest, 2, 1, self.now, self.now, self.tables[relay]
        digest = leases.Digest(*head, self.rows[servers].tobytes(), [])
        self.call(self.replica.receive, f"relay-{relay}", digest)


def steps(table, given, seed):
    campus = shared.scenario_named("campus", seed=seed)
    scenario = shared.scaled(campus, given.servers / campus.servers)
    rig = Rig(scenario)
    for way in WAYS:
        ladder.REFRESH_S = 1e12 if way == "plan" else 1.0
        rig.restart()
        rig.run_for(5)
        rig.spent_s, rig.sent = 0.0, []
        rig.run_for(10)
        table.add(f"{way}: standing CPU", rig.spent_s / 10, "cores")
        table.add(f"{way}: standing grants", sum(each[1] for each in rig.sent) / 1e4, "kB/s")
        request = api.EventRequest(f"{way}-1", 1, 60, scenario.events[0].drop_mw)
        rig.sent, began = [], time.process_time()
        rig.replica.request(api.SubmitEvent(request), "bench", lambda _: None, rig.now)
        table.add(f"{way}: whole step", time.process_time() - began, "ms")
        table.require(request.id in rig.replica.leader.office.limits, f"{way}: refused")
        table.require(not rig.replica.leader.seen()[0].silent.any(), f"{way}: silent servers")
        orders = [each for each in rig.sent if each[2]][: len(rig.served)]
        table.add(f"{way}: to the first relay's order", orders[0][0] - began, "ms")
        table.add(f"{way}: to the last relay's order", orders[-1][0] - began, "ms")
        table.add(f"{way}: those orders", sum(each[1] for each in orders) / 1e3, "kB")
        rig.grants.clear()
        rig.writes.clear()


def sim(table, given, seed):
    fast = shared.scaled(shared.scenario_named("fast", seed=seed), 0.1)
    scenario = fast
    if given.fleet != "fast":
        scenario = fleets.draw(given.fleet, seed)
        event = replace(fast.events[0], drop_mw=scenario.events[0].drop_mw)
        scenario = replace(scenario, events=(event,))
    for way in WAYS:
        name = f"{way}-1"
        faults = (replace(x, on_accept=x.on_accept and name) for x in scenario.faults)
        events = (replace(scenario.events[0], id=name),)
        outcome = Run(Plan(replace(scenario, events=events, faults=tuple(faults), duration_s=50)))
        outcome = outcome.play()
        table.add_findings(f"{way}, seed {seed}", outcome.violations)
        for event in outcome.figures.events:
            table.add(f"{way}: answered in", event.answer_s, "ms")
            table.add(f"{way}: to target", event.time_to_target_s, "ms")
            table.add(f"{way}: delivery", event.delivery, "%", min)
            table.add(f"{way}: work lost", event.work_lost, "%")


def main():
    parser, kinds = shared.options(__doc__), {"real": real, "steps": steps, "sim": sim}
    parser.add_argument("kind", choices=kinds)
    parser.add_argument("--events", type=shared.positive, default=30)
    parser.add_argument("--servers", type=shared.positive, default=120_000)
    parser.add_argument("--fleet", choices=("fast", *fleets.KINDS), default="fast")
    given = parser.parse_args()
    table = shared.Table(given)
    for seed in shared.seeds(given):
        kinds[given.kind](table, given, seed)
    table.finish()


if __name__ == "__main__":
    main()
