"""Injects a scenario's faults into a cluster, wherever that runs."""

from random import Random
from typing import Protocol

from wattlease.model.site import Site
from wattlease_lab import record
from wattlease_lab.driver.history import HistoryRecorder
from wattlease_lab.driver.readers import Readers
from wattlease_lab.faults import victims
from wattlease_lab.scenario.schema import FaultKind, ScenarioFault

ELECTION_WAIT_S = 5.0


class Faultable(Protocol):
    @property
    def site(self) -> Site: ...

    async def draws_w(self) -> list[float]: ...

    def under_fault(self) -> set[str]: ...

    def set_loss(self, share: float | None) -> None: ...

    async def begin_fault(self, kind: FaultKind, names: list[str]) -> None: ...

    async def end_fault(self, kind: FaultKind, names: list[str]) -> None: ...


class Injector:
    def __init__(self, cluster: Faultable, readers: Readers, recorder: HistoryRecorder) -> None:
        self._cluster, self._readers, self._recorder = cluster, readers, recorder
        self._losses: list[float] = []

    async def inject(self, fault: ScenarioFault, rng: Random) -> None:
        """Begin a fault now, and end it when its time is up."""
        recorder, names = self._recorder, await self._victims(fault, rng)
        began_s = recorder.now_s()
        recorder.write(record.FaultLine(began_s, fault.kind, fault.target, names, "begin"))
        if fault.kind == "loss":
            self._losses.append(fault.share or 0.0)
            self._cluster.set_loss(max(self._losses))
        else:
            await self._cluster.begin_fault(fault.kind, names)
        if fault.for_s is None:
            return
        await recorder.until(began_s + fault.for_s)
        recorder.write(record.FaultLine(recorder.now_s(), fault.kind, fault.target, names, "end"))
        if fault.kind == "loss":
            self._losses.remove(fault.share or 0.0)
            self._cluster.set_loss(max(self._losses, default=None))
        else:
            await self._cluster.end_fault(fault.kind, names)

    async def _victims(self, fault: ScenarioFault, rng: Random) -> list[str]:
        cluster = self._cluster
        leader = await self._sound_leader() if fault.target == "leader" else self._readers.leader
        draws_w = await cluster.draws_w() if fault.pick == "hottest" else []
        return victims.choose(
            fault, cluster.site, rng, faulty=cluster.under_fault(), leader=leader, draws_w=draws_w
        )

    async def _sound_leader(self) -> str | None:
        """Between two leaders, this waits for the next. With no quorum there is none to hit."""
        until_s = self._recorder.now_s() + ELECTION_WAIT_S
        while (leader := self._readers.leader) in self._cluster.under_fault():
            if self._recorder.now_s() > until_s:
                return None
            await self._readers.hurry()
        return leader
