"""Injects a scenario's faults: when, on whom, for how long, and their lines in the history."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Literal

from wattlease_lab.driver.backend import (
    ControllersView,
    Faultable,
    FaultView,
    HistoryWriter,
    Scheduler,
)
from wattlease_lab.faults import victims
from wattlease_lab.record import FaultLine
from wattlease_lab.scenario.schema import ScenarioFault


class BaseInjector(ABC):
    def __init__(
        self,
        scheduler: Scheduler,
        history: HistoryWriter,
        view: ControllersView,
        cluster: Faultable,
    ) -> None:
        self._scheduler, self._history = scheduler, history
        self._view, self._cluster = view, cluster
        self.waiting = 0
        """Faults that are due, and wait for a leader to hit."""

    def schedule(self, faults: Sequence[ScenarioFault]) -> None:
        """Those that have a time."""
        for number, fault in enumerate(faults):
            if fault.at_s is not None:
                self._scheduler.spawn(self._inject(number, fault))

    def on_accept(self, faults: Sequence[ScenarioFault], event_id: str) -> None:
        for number, fault in enumerate(faults):
            if fault.on_accept == event_id:
                self._scheduler.spawn(self._inject(number, fault))

    @abstractmethod
    async def choose(self, number: int, fault: ScenarioFault) -> list[str]:
        """The names of the victims of the scenario's fault with this number."""

    async def hit(self, fault: ScenarioFault, names: list[str]) -> None:
        """Return once the fault has begun. It ends by itself when its time is up."""
        began_s = self._write(fault, names, "begin")
        if fault.kind == "loss":
            self._cluster.begin_loss(fault.share or 0.0)
        else:
            await self._cluster.begin_fault(fault.kind, names)
        if fault.for_s is not None:
            left_s = fault.for_s - (self._history.now_s() - began_s)
            self._scheduler.spawn(self._lift(fault, names, left_s))

    async def _inject(self, number: int, fault: ScenarioFault) -> None:
        if fault.at_s is not None:
            await self._history.until(fault.at_s)
        await self.hit(fault, await self.choose(number, fault))

    async def _lift(self, fault: ScenarioFault, names: list[str], after_s: float) -> None:
        await self._scheduler.sleep(after_s)
        self._write(fault, names, "end")
        if fault.kind == "loss":
            self._cluster.end_loss(fault.share or 0.0)
        else:
            await self._cluster.end_fault(fault.kind, names)

    def _write(
        self, fault: ScenarioFault, names: list[str], phase: Literal["begin", "end"]
    ) -> float:
        now_s = self._history.now_s()
        self._history.write(FaultLine(now_s, fault.kind, fault.target, names, phase, fault.site))
        return now_s

    async def _sound_leader(self) -> str | None:
        """Between two leaders, this waits for the next. With no quorum there is none to hit."""
        view = self._view
        until_s = self._history.now_s() + view.election_wait_s
        while (leader := await view.leader()) is None or leader in view.under_fault():
            if self._history.now_s() >= until_s:
                return None
            self.waiting += 1
            await view.look_again()
            self.waiting -= 1
        return leader


class Injector(BaseInjector):
    """For the faults inside one site."""

    def __init__(
        self, scheduler: Scheduler, history: HistoryWriter, view: FaultView, cluster: Faultable
    ) -> None:
        super().__init__(scheduler, history, view, cluster)
        self._site_view = view

    async def choose(self, number: int, fault: ScenarioFault) -> list[str]:
        view, leader = self._site_view, None
        if fault.target == "leader":
            leader = await self._sound_leader()
        elif fault.target in ("follower", "cell"):
            leader = await view.leader()
        draws_w = await view.draws_w() if fault.pick == "hottest" else []
        rng, faulty = view.rng(number), view.under_fault()
        if fault.target == "battery":
            return victims.choose_blocks(fault, rng, faulty, await view.blocks_w())
        spared = view.spread_servers() if fault.kind == "crash" else ()
        return victims.choose(
            fault, view.site, rng, faulty=faulty, leader=leader, draws_w=draws_w, spared=spared
        )


class FleetInjector(BaseInjector):
    """For the faults on a fleet's controllers and links. A link has the name of its site."""

    async def choose(self, number: int, fault: ScenarioFault) -> list[str]:
        leader = await self._sound_leader() if fault.target == "fleet_leader" else None
        rng, faulty = self._view.rng(number), self._view.under_fault()
        return victims.choose_in_fleet(fault, rng, faulty, leader)
