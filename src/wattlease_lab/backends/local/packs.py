"""The agents, or the guards, that one process runs on the plant."""

import gc
from abc import ABC, abstractmethod
from random import Random
from typing import cast

from wattlease.agent.core import Ports
from wattlease.daemons.agent import Agents
from wattlease.daemons.guard import Guards
from wattlease.model.ports import Runner, Throttle
from wattlease.runner.settings import job_settings
from wattlease.security.keys import Keyring
from wattlease.shards.shipper import StoreShipper, StoreTransfer
from wattlease.system import clock
from wattlease.system.loop import Loop
from wattlease_lab.backends.local.blueprint import Blueprint, Unit
from wattlease_lab.backends.local.courier import CarriedShipper, Courier
from wattlease_lab.backends.local.huge_pages import use_huge_pages
from wattlease_lab.backends.local.panel import PANEL_POLL_S, Panel
from wattlease_lab.backends.local.real_jobs import MirroredRunner, jobs_folder
from wattlease_lab.faults.network import behind
from wattlease_lab.plant.board import Board
from wattlease_lab.plant.files import DiskFiles
from wattlease_lab.plant.server import PlantServer
from wattlease_lab.plant.shipper import PlantShipper

PACK_GRAIN_S = 0.02
REST_S_AN_AGENT = 4e-6
"""A pack sleeps this long between turns. It is a tenth of what an order to all of it takes."""
HUGE_PACK = 1000
"""Agents that take enough memory to gain from huge pages."""
RENEWAL_TURNS = 10
"""A pack's agents renew in this many batches. Each is made together, and so lies together."""


class Pack(ABC):
    """Faults reach a process with one server as signals, and any other through the panel."""

    def __init__(self, blueprint: Blueprint, unit: Unit, board: Board, panel: Panel) -> None:
        self._blueprint, self._board, self._panel = blueprint, board, panel
        self._site = blueprint.site
        self._servers = blueprint.pack(unit.number)
        self._lives = panel.lives[unit.role]
        self._rng = Random(f"{blueprint.seed} {unit} {self._lives[self._servers[0]]}")
        rest_s = REST_S_AN_AGENT * len(self._servers)
        self._loop = Loop(PACK_GRAIN_S, rest_s) if blueprint.packed else Loop()
        self._running: dict[int, int] = {}
        self._changes_seen = -1.0

    def run(self) -> None:
        if self._blueprint.packed:
            self._follow_panel()
        else:
            self._start(self._servers[0])
        gc.freeze()  # A full collection would stall every agent for a tenth of a second.
        if len(self._servers) >= HUGE_PACK:
            use_huge_pages()
        self._loop.run()

    def _follow_panel(self) -> None:
        if self._panel.changes != self._changes_seen:
            self._changes_seen = self._panel.changes
            for server in sorted(self._servers, key=lambda each: each % RENEWAL_TURNS):
                self._follow(server)
        self._loop.call_later(PANEL_POLL_S, self._follow_panel)

    def _follow(self, server: int) -> None:
        life = self._lives[server]
        if self._running.get(server, life) != life:
            del self._running[server]
            self._end(server)
        if server not in self._running and life % 2 == 0:
            self._running[server] = life
            self._start(server)

    def _name(self, server: int) -> str:
        return self._site.servers[server].name

    def _open(self, server: int) -> tuple[PlantServer, Runner, Throttle]:
        name = self._name(server)
        files = DiskFiles(self._blueprint.folders.disk(name))
        hardware = PlantServer(self._board, server, clock.now, self._rng, files)
        if not self._blueprint.real_jobs:
            return hardware, hardware, hardware
        folder, settings = jobs_folder(self._blueprint, name), job_settings(self._site.sections)
        runner = MirroredRunner(folder, name, settings, hardware)
        return hardware, runner, runner.throttle

    @abstractmethod
    def _start(self, server: int) -> None: ...

    @abstractmethod
    def _end(self, server: int) -> None: ...


class GuardPack(Pack):
    def __init__(self, blueprint: Blueprint, unit: Unit, board: Board, panel: Panel) -> None:
        super().__init__(blueprint, unit, board, panel)
        self._guards = Guards(self._loop, self._site)

    def _start(self, server: int) -> None:
        hardware, runner, throttle = self._open(server)
        self._guards.add(self._name(server), hardware, runner, hardware, throttle)

    def _end(self, server: int) -> None:
        self._guards.remove(self._name(server))


class AgentPack(Pack):
    def __init__(self, blueprint: Blueprint, unit: Unit, board: Board, panel: Panel) -> None:
        super().__init__(blueprint, unit, board, panel)
        self._network = behind(panel, self._loop.call_later)
        self._agents = Agents(self._loop, self._site, self._network.endpoint)
        self._cluster_key = blueprint.folders.credentials.cluster_key()
        self._courier = Courier(self._loop, self._shipper) if blueprint.packed else None
        self._shippers: dict[int, StoreShipper | CarriedShipper] = {}
        self._phase = self._rng.random()
        self._frozen: set[int] = set()

    def _follow(self, server: int) -> None:
        super()._follow(server)
        frozen = bool(self._panel.frozen[server])
        if server in self._running and frozen != (server in self._frozen):
            self._frozen ^= {server}
            (self._agents.freeze if frozen else self._agents.thaw)(self._name(server))

    def _start(self, server: int) -> None:
        hardware, runner, throttle = self._open(server)
        courier = self._courier
        self._shippers[server] = (
            CarriedShipper(courier, server) if courier else self._shipper(server)
        )
        shipper = PlantShipper(
            self._shippers[server], hardware, lambda sent: cast(StoreTransfer, sent).fenced
        )
        ports = Ports(
            hardware,
            runner,
            shipper,
            hardware,
            hardware.boot,
            path_note=hardware,
            limit_note=hardware,
            throttle=throttle,
        )
        host, port = self._blueprint.agent_address(server)
        self._agents.add(self._keys(server), ports, host, None, port, self._renew_at(server))

    def _renew_at(self, server: int) -> float | None:
        if not self._blueprint.packed:
            return None
        now, renew_s = clock.now(), self._site.timing.renew_s
        return now + (renew_s * (self._phase + server / RENEWAL_TURNS) - now) % renew_s

    def _keys(self, server: int) -> Keyring:
        return self._cluster_key.issue(self._site, "agent", self._name(server))

    def _shipper(self, server: int) -> StoreShipper:
        return StoreShipper(self._site, self._keys(server), self._network.channel)

    def _end(self, server: int) -> None:
        self._agents.remove(self._name(server))
        self._shippers.pop(server).close()
        self._frozen.discard(server)
