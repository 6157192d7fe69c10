"""Five real controllers of a very large site: no election that was not asked for, and no lapse.

python bench/large_site.py [--scenario gigawatt] [--scale 1]

Arrays stand in for the relays, agents and stores, behind real links. The site starts cold. With the
page open, it then keeps an event as its leader is killed, recovers, has its site changed, and has
its controllers restarted one at a time. That takes about four minutes, and six cores.
"""

import asyncio
import multiprocessing
import os
import tempfile
from contextlib import asynccontextmanager
from datetime import UTC, datetime, timedelta
from functools import partial

import shared
import uvloop
from array_servers import SHARD, ArrayServers
from msgspec.structs import replace
from standin import cpu_s

from wattlease.api import AsyncClient
from wattlease.cli.site import CHANGE_S, proposal
from wattlease.control.limits import BASELINE_S
from wattlease.daemons.controller import run_controller
from wattlease.ledger.state import encode
from wattlease.model import api
from wattlease.model.copies import ToStore
from wattlease.model.jobs import Shard
from wattlease.model.leases import Grant
from wattlease.model.members import Members
from wattlease.model.site import TARGET_SLACK
from wattlease.model.triggers import ToRelay
from wattlease.persistence.genesis import create_logs
from wattlease.security import credentials
from wattlease.security.keys import NODE_KEY_FILE, Keyring
from wattlease.security.profile import Profile
from wattlease.system import clock
from wattlease.system.limits import raise_file_limit
from wattlease.system.logs import Log
from wattlease.transport.links import Links, Peer
from wattlease_lab.backends.local.blueprint import Folders, on_loopback
from wattlease_lab.scenario.genesis import Genesis

PROCESSES = multiprocessing.get_context("spawn")
STEP_S = 0.005
DROP_SHARE, DEADLINE_S, HOLD_S = 0.35, 10, 8
BACK_SHARE = 0.97
PATIENCE_S = 180
FIRST_TERM = 2
"""The seeded log is of term 1."""


def log_to(path):
    os.dup2(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)


def keys_of(folders, name):
    return Keyring.load(folders.credentials.node_folder(name) / NODE_KEY_FILE)


def serve(site, folders, name, stall_s):
    """One controller. It notes the longest time for which its loop did not turn."""

    async def watch(_):
        while True:
            began = clock.now()
            await asyncio.sleep(STEP_S)
            stall_s.value = max(stall_s.value, clock.now() - began - STEP_S)

    log_to(folders.log(name))
    secrets = folders.credentials.node_folder(name)
    run_controller(site, keys_of(folders, name), folders.disk(name), secrets, services=[watch])


class Floor:
    """All that is not a controller, in a process of its own."""

    def __init__(self):
        self.power_w, self.least_grant_s, self.raises, self.expired_raises = (
            PROCESSES.RawValue("d") for _ in range(4)
        )

    def run(self, scenario, site, folders):
        log_to(folders.log("floor"))
        raise_file_limit()
        self._agents = ArrayServers(Genesis(scenario), scenario.seed, clock.now())
        self._leaders = {}
        uvloop.run(self._serve(site, folders))

    def _hear(self, name, sender, message):
        if isinstance(message, Grant):
            self._leaders[name] = max(self._leaders.get(name, (0, "")), (message.term, sender))
        self._agents.hear(name, message, clock.now())
        while self._agents.answers:
            self._links[name].send(sender, self._agents.answers.pop()[1])

    async def _serve(self, site, folders):
        accepts = {"controller": Grant | ToRelay}, {"controller": ToStore | Members}
        self._links = links = {
            x.name: Links(keys_of(folders, x.name), its, partial(self._hear, x.name), Log(x.name))
            for nodes, its in zip((site.relays, site.stores), accepts, strict=True)
            for x in nodes
        }
        for relay in site.relays:
            await links[relay.name].listen(relay.address)
        controllers = {Peer("controller", x.name): x.address for x in site.controllers}
        for store in site.stores:
            links[store.name].dial(controllers)
        await asyncio.gather(self._report(), self._meter())

    async def _report(self):
        while True:
            await asyncio.sleep(STEP_S)
            for relay in (x for x in self._agents.relays if x.name in self._leaders):
                if relay.digest_at <= (now := clock.now()):
                    self._links[relay.name].send(self._leaders[relay.name][1], relay.digest(now))
                if relay.granted_until:
                    least_s = self.least_grant_s
                    least_s.value = min(least_s.value, relay.granted_until - now)

    async def _meter(self):
        agents = self._agents
        while True:
            self.power_w.value = agents.power_w(clock.now())
            self.raises.value, self.expired_raises.value = agents.raises, agents.expired_raises
            await asyncio.sleep(0.5)


class Campus:
    def __init__(self, scenario, folders, table):
        genesis, self._folders, self.table = Genesis(scenario), folders, table
        self.site = site = on_loopback(genesis.site)
        secrets = credentials.create(site, folders.credentials.folder, servers=False)
        state = genesis.seed(lambda *copy: Shard(*SHARD, copy[-1]), datetime.now(UTC))
        logs = {node.name: folders.disk(node.name) for node in site.controllers}
        create_logs(site, secrets.cluster_key().cluster_id, logs, encode(state))
        self.floor, self.processes = Floor(), {}
        self._stalls_s = {name: PROCESSES.RawValue("d") for name in logs}
        self._start("floor", self.floor.run, scenario, site, folders)
        profile = Profile.read(folders.credentials.profile_file("operator"))
        self.client = AsyncClient(profile, timeout_s=CHANGE_S)

    def _start(self, name, work, *arguments):
        self.processes[name] = PROCESSES.Process(target=work, args=arguments, daemon=True)
        self.processes[name].start()

    def start(self, name):
        self._start(name, serve, self.site, self._folders, name, self._stalls_s[name])

    async def stop(self, name):
        self.processes[name].terminate()
        await asyncio.to_thread(self.processes[name].join)

    async def until(self, reached):
        async with asyncio.timeout(PATIENCE_S):
            while not reached(status := await self.client.status()):
                await asyncio.sleep(0.25)
        return status

    @asynccontextmanager
    async def phase(self, name, elections=0):
        """`elections` is how many it asks for."""
        table, timing, least_s = self.table, self.site.timing, self.floor.least_grant_s
        before, began, least_s.value = await self.client.status(), clock.now(), timing.lease_s
        for each_s in self._stalls_s.values():
            each_s.value = 0
        pid = self.processes[leader_of(before)].pid
        used_s = cpu_s(pid)
        shared.note(name)
        yield
        terms = (await self.client.status()).term - before.term
        table.add(f"{name}: took", took_s := clock.now() - began, "s")
        table.add(f"{name}: longest stall", max(x.value for x in self._stalls_s.values()), "ms")
        # A lease is up to `spread_s` shorter than its relay's grant, and is renewed only so often.
        spare_s = least_s.value - timing.spread_s - timing.renew_s
        table.add(f"{name}: least time to a lapse", spare_s, "s", min)
        if not elections:
            table.add(f"{name}: leader", (cpu_s(pid) - used_s) / took_s, "cores")
        table.require(terms <= elections, f"{name}: {terms} elections, and {elections} asked for")
        table.require(spare_s > 0, f"{name}: leases could have lapsed")

    async def show_page(self):
        """What the page asks for in each second."""
        client = self.client
        while True:
            for ask in (client.status, partial(client.offer, indicative=True), client.power):
                began = clock.now()
                await ask()
                self.table.add("a read by the page", clock.now() - began, "ms")
            await asyncio.gather(client.racks(), client.jobs(), client.nodes(), asyncio.sleep(1))


def leader_of(status):
    return next(node.name for node in status.controllers if node.role == "leader")


def is_whole(status):
    present = all(node.role in ("leader", "follower") for node in status.controllers)
    return present and not status.servers.silent


async def keep_event(campus):
    table, power_w = campus.table, campus.floor.power_w
    leader = leader_of(await campus.client.status())
    async with campus.phase("an event", elections=1):
        before_w, began = power_w.value, clock.now()
        request = api.EventRequest("e", DEADLINE_S, HOLD_S, DROP_SHARE * before_w / 1e6)
        event = await campus.client.submit_event(request)
        table.add("an event: request to answer", clock.now() - began, "ms")
        campus.processes[leader].kill()
        await asyncio.sleep(DEADLINE_S + HOLD_S - 1 - (clock.now() - began))
        kept = power_w.value <= (event.target_mw or 0) * 1e6 * (1 + TARGET_SLACK)
        table.require(kept, f"the event was refused or missed: {event.reason}")
    await asyncio.to_thread(campus.start, leader)
    async with campus.phase("recovery"):
        await campus.until(lambda _: power_w.value > BACK_SHARE * before_w)
    expired = campus.floor.expired_raises.value / max(campus.floor.raises.value, 1)
    table.add("recovery: raises that came too late", expired, "%")


async def change_site(campus):
    changed = replace(campus.site, ramp_mw_per_s=campus.site.ramp_mw_per_s * 1.1)
    campus.site, request = await asyncio.to_thread(proposal, changed, await campus.client.site())
    tomorrow = datetime.now(UTC) + timedelta(days=1)  # With a booking, there is more to judge.
    await campus.client.submit_event(api.EventRequest("far", 600, 60, 0.1, start=tomorrow))
    async with campus.phase("a site change", elections=1):
        plan = await campus.client.apply_site(request)
        campus.table.require(plan.applied, f"the change was refused: {plan.refusals}")
        await campus.until(is_whole)
        await asyncio.sleep(3)


async def restart_in_turn(campus):
    """The leader goes last, so that only one election is asked for."""
    leader = leader_of(await campus.client.status())
    async with campus.phase("a rolling restart", elections=1):
        for name in sorted((x.name for x in campus.site.controllers), key=leader.__eq__):
            await campus.stop(name)
            await campus.until(lambda status: not is_whole(status))
            await asyncio.to_thread(campus.start, name)
            await campus.until(is_whole)


async def measure(scenario, folders, table):
    campus = Campus(scenario, folders, table)
    try:
        began = clock.now()
        for node in campus.site.controllers:
            campus.start(node.name)
        first = await campus.until(lambda status: is_whole(status) and status.baseline_mw)
        table.add("a cold start: took", clock.now() - began, "s")
        page = asyncio.create_task(campus.show_page())
        table.require(first.term == FIRST_TERM, f"a cold start: term {first.term}")
        async with campus.phase("at rest"):
            await asyncio.sleep(BASELINE_S)
        for step in (keep_event, change_site, restart_in_turn):
            await step(campus)
        table.require(page.cancel(), f"the page failed: {page}")
    finally:
        await campus.client.close()
        await asyncio.gather(*map(campus.stop, campus.processes))


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--scenario", default="gigawatt", help="its site and its running jobs")
    parser.add_argument("--scale", type=float, default=1, help="times as many servers")
    given = parser.parse_args()
    table = shared.Table(given)
    for seed in shared.seeds(given):
        scenario = shared.scaled(shared.scenario_named(given.scenario, seed=seed), given.scale)
        (logs := shared.folder_of(scenario, given.out)).mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix="wattlease-") as state:
            uvloop.run(measure(scenario, Folders(state, str(logs)), table))
    table.finish()


if __name__ == "__main__":
    main()
