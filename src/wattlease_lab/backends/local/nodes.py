"""Keeps a local cluster's processes, and its plant, in line with the faults that are in force."""

import asyncio
import signal
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from wattlease_lab.backends.local.blueprint import Blueprint, Role, Unit
from wattlease_lab.backends.local.launch_orders import Signal, StartUnits
from wattlease_lab.backends.local.panel import Panel
from wattlease_lab.backends.local.plant_orders import Conditions
from wattlease_lab.driver.pipe import Helper
from wattlease_lab.scenario.schema import FaultKind

_DEADLY: set[FaultKind] = {"kill", "wipe", "rollback", "crash"}


class _State(NamedTuple):
    alive: bool = True
    frozen: bool = False


class Nodes:
    """Faults may overlap on a node, so its state is worked out afresh from all of them."""

    def __init__(
        self, blueprint: Blueprint, panel: Panel, launcher: Helper, plant: Helper | None
    ) -> None:
        """A fleet's own controllers have no plant."""
        self._blueprint, self._panel = blueprint, panel
        self._launcher, self._plant = launcher, plant
        self._index_of = blueprint.site.index_of
        self._states: defaultdict[Unit, _State] = defaultdict(_State)
        self._off: set[str] = set()
        self._stopped = False
        self.faults: dict[str, list[FaultKind]] = {}
        self.pids: dict[Unit, int] = {}

    async def start(self, units: list[Unit]) -> None:
        self.pids.update(
            zip(units, await self._launcher.ask(StartUnits(units), list[int]), strict=True)
        )

    def close(self) -> None:
        """No longer follow the plant."""
        self._stopped = True

    async def stop_all(self) -> None:
        self.close()
        await self._launcher.ask(Signal(self._blueprint.units(), signal.SIGKILL), list[int])

    async def hold(self, kind: FaultKind, names: list[str]) -> None:
        for name in names:
            self.faults.setdefault(name, []).append(kind)
        if kind == "crash":
            self._off.update(names)
        await self._apply(names)
        await self._tell_plant(names if kind in _DEADLY else [])

    async def release(self, kind: FaultKind, names: list[str]) -> None:
        for name in names:
            self.faults[name].remove(kind)
            if not self.faults[name]:
                del self.faults[name]
        await asyncio.gather(self._tell_plant([]), self._apply(names))

    async def switch(self, changes: list[tuple[int, bool]]) -> None:
        """Follow the plant: a server's agent and guard run only while it is up."""
        servers = self._blueprint.site.servers
        for server, up in changes:
            (self._off.discard if up else self._off.add)(servers[server].name)
        if not self._stopped:
            await self._apply(servers[server].name for server, _ in changes)

    def _wanted(self, name: str) -> dict[Unit, _State]:
        if name in self._blueprint.round_trips_s:
            return {}  # A link is no process.
        kinds = set(self.faults.get(name, ()))
        state = _State(not kinds & _DEADLY and name not in self._off, "pause" in kinds)
        if name not in self._index_of:
            return {self._blueprint.daemons[name]: state}
        server = self._index_of[name]
        return {Unit("guard", server): _State(name not in self._off), Unit("agent", server): state}

    async def _apply(self, names: Iterable[str]) -> None:
        changed: dict[Unit, tuple[_State, _State]] = {}
        for name in names:
            self._panel.set_cut(name, "cut" in self.faults.get(name, ()))
            for unit, new in self._wanted(name).items():
                old, self._states[unit] = self._states[unit], new
                if old != new and not self._emulate(unit.role, unit.number, new):
                    changed[unit] = old, new
        self._panel.announce()
        await self._signal(changed)

    def _emulate(self, role: Role, server: int, state: _State) -> bool:
        """True if the panel is all that it takes."""
        if role not in ("agent", "guard"):
            return False
        self._panel.set_alive(role, server, state.alive)
        if role == "agent":
            self._panel.frozen[server] = state.frozen
        return self._blueprint.packed

    async def _signal(self, changed: dict[Unit, tuple[_State, _State]]) -> None:
        born = [unit for unit, (old, new) in changed.items() if new.alive and not old.alive]
        numbers: defaultdict[int, list[Unit]] = defaultdict(list)
        for unit, (_, new) in changed.items():
            living = signal.SIGSTOP if new.frozen else signal.SIGCONT
            numbers[living if new.alive else signal.SIGKILL].append(unit)
        for unit in numbers.get(signal.SIGKILL, ()):
            self.pids.pop(unit, None)
        # Tasks start in turn, so the launcher gets these, and any later orders, in this order.
        await asyncio.gather(
            *([self.start(born)] if born else []),
            *(self._launcher.ask(Signal(units, n), list[int]) for n, units in numbers.items()),
        )

    async def _tell_plant(self, died: list[str]) -> None:
        def servers(names: Iterable[str]) -> list[int]:
            return [self._index_of[name] for name in names if name in self._index_of]

        def under(kind: FaultKind) -> set[int]:
            return set(servers(name for name, kinds in self.faults.items() if kind in kinds))

        conditions = Conditions(list(self.faults), under("cut"), under("crash"), servers(died))
        if self._plant:
            await self._plant.ask(conditions, list[int])
