"""Controllers that keep one log, a site's or a fleet's, on disks that lose what is not synced."""

from collections import deque
from collections.abc import Callable
from datetime import datetime
from random import Random
from typing import Any, Generic, TypeVar

from wattlease.model.api import Caller, Outcome, Request
from wattlease.model.site import Site
from wattlease.raft import Stored, Write
from wattlease.raft.messages import Accepted, Append, Rejected
from wattlease.replication.failures import LEADER_FAILED
from wattlease.replication.host import Health
from wattlease.replication.proposals import REQUEST_CRASHED
from wattlease.replication.replica import LogReplica
from wattlease.replication.wire import ForwardedAnswer
from wattlease_lab.backends.simulated.network import Network
from wattlease_lab.backends.simulated.oracles import LogOracle
from wattlease_lab.backends.simulated.world import DriftingClock, SimProcess, World
from wattlease_lab.record import Line

SYNC_S = (0.001, 0.008)
SNAPSHOT_S = 0.02
_REPLIES = Accepted, Rejected
CLIENT = Caller("simulator", "read")

Core = TypeVar("Core", bound=LogReplica[Any, Any, Any])
Process = TypeVar("Process", bound="ReplicaProcess[Any]")


class SimReplicas(Generic[Process]):
    """The controllers of one log, their network, and the history that their clients write."""

    controllers: list[Process]
    log_oracle_type = LogOracle

    def __init__(self, world: World, site: Site) -> None:
        self.world, self.site = world, site
        self.network = Network(world)
        self.log_oracle = self.log_oracle_type(site)
        self.history: list[Line] = []

    def leader(self) -> Process | None:
        claims = [x for x in self.controllers if x.responsive and x.core.node.role == "leader"]
        return max(claims, key=lambda each: each.core.node.term, default=None)

    def record(self, line: Line) -> None:
        self.history.append(line)
        self.world.note("history", repr(line))


class ReplicaProcess(SimProcess, Generic[Core]):
    """The `LogHost` of one replica."""

    core: Core

    def __init__(self, cluster: SimReplicas[Any], name: str, disk: Stored) -> None:
        world, rng = cluster.world, cluster.world.rng(name)
        super().__init__(world, name, DriftingClock(world, cluster.site.timing.drift, rng), rng)
        self._cluster = cluster
        self._unsynced: deque[Write] = deque()
        self.disk = disk
        self.slow_disk_s = self.least_disk_s = 0.0
        """Each sync takes a random part of the first longer, and all of the second."""
        self.calendar_ahead_s = 0.0
        self.cost_s: Callable[[bytes], float] = lambda _: 0.0
        """How long a leader takes to make an answer."""
        self.on_entry: Callable[[bytes], None] | None = None
        """Told of each entry that this controller begins to write."""
        self.pulsed = 0, 0
        """The life and term in which it last heard a pulse."""

    def make_core(self, stored: Stored, rng: Random) -> Core:
        raise NotImplementedError

    def decode(self, data: bytes) -> Any:
        raise NotImplementedError

    def start(self) -> None:
        rng = Random(self.rng.random())
        self.core = self.make_core(self.disk.copy(), rng)
        # No run writes enough to reach the usual size, and snapshots must be met too.
        if rng.random() < 0.5:
            self.core.compact_bytes = 0
        self._pulse(self.life)

    def _pulse(self, life: int) -> None:
        """While heartbeats get through on time, only a term's first pulse changes anything."""
        cluster, network, node = self._cluster, self._cluster.network, self.core.node
        if life != self.life:
            return
        self.world.after(cluster.site.timing.pulse_s, self._pulse, life)
        if node.role != "leader" or not self.responsive:
            return
        hindered, term = network.conditions or self.busy_s, node.term
        for peer in cluster.controllers:
            needed = hindered or peer.pulsed != (peer.life, term)
            if needed and peer is not self and network.open(self.name, peer.name):
                for delay_s in network.delays(self.name, peer.name)[:1]:
                    peer.later(delay_s, peer.take_pulse, self.name, term)

    def take_pulse(self, leader: str, term: int) -> None:
        if (self.core.node.leader, self.core.node.term) == (leader, term):
            self.pulsed = self.life, term
            self.core.pulse(self.clock.read())

    def stop(self) -> None:
        self._sync(self.rng.randint(0, len(self._unsynced)))
        self._unsynced.clear()
        # A killed process's connections close, and a machine that loses power says nothing.
        if self.rng.random() < 0.5:
            for peer in self._cluster.controllers:
                if peer is not self and self._cluster.network.open(self.name, peer.name):
                    delay_s = self.rng.uniform(*SYNC_S)
                    self.world.after(delay_s, peer.call, peer.life, peer.link_closed, self.name)

    def link_closed(self, peer: str) -> None:
        self.core.link_closed(peer, self.clock.read())

    @property
    def wake_at(self) -> float:
        return self.core.wake_at

    @property
    def health(self) -> Health:
        return self.core.health(self.clock.read())

    @property
    def caught_up(self) -> bool:
        return self.alive and self.health.role != "recovering" and not self._unsynced

    def tick(self) -> None:
        now = self.clock.read()
        self.core.tick(now)
        self.core.ticked(now + self.busy_s)

    def receive(self, sender: str, data: bytes) -> None:
        message = self.decode(data)
        if isinstance(message, _REPLIES):
            sent_at = self.clock.true(message.sent_at)
            self._cluster.log_oracle.answered(message.head.term, sender, sent_at)
        self.core.receive(sender, message, self.clock.read())

    def request(
        self, request: Request, reply: Callable[[Outcome], None], caller: Caller = CLIENT
    ) -> None:
        def answer(outcome: Outcome) -> None:
            self.effect()
            self._make(outcome)
            if self.busy_s:
                self.world.after(self.busy_s, reply, outcome)
            else:
                reply(outcome)

        self.core.take(request, caller, answer, self.clock.read())

    def _make(self, outcome: Outcome) -> None:
        if isinstance(outcome, bytes) and self.core.leader and (cost_s := self.cost_s(outcome)):
            self.compute(cost_s)

    def send(self, to: str, message: object) -> None:
        if isinstance(message, ForwardedAnswer):
            self._make(message.body)
        if isinstance(message, Append):
            self._cluster.log_oracle.leads(self.name, message.head.term, self.world.now)
        self._cluster.network.send(self, to, message)

    def connected(self, name: str) -> bool:
        network = self._cluster.network
        return name in network.processes and network.connects(self.name, name)

    def write(self, write: Write) -> None:
        self.effect()
        self._unsynced.append(write)
        if len(self._unsynced) == 1:
            self._begin_sync()
        for entry in write.entries:
            if self.on_entry and entry.data:
                self.on_entry(entry.data)

    def _begin_sync(self) -> None:
        delay_s = self.rng.uniform(*SYNC_S) + self.rng.random() * self.slow_disk_s
        self.later(delay_s + self.least_disk_s, self._synced, len(self._unsynced))

    def _synced(self, count: int) -> None:
        write_id = self._unsynced[count - 1].id
        self._sync(count)
        if self._unsynced:
            self._begin_sync()
        self.core.written(write_id, self.clock.read())

    def _sync(self, count: int) -> None:
        committed = self.disk.commit_index
        for _ in range(count):
            self.disk.apply(self._unsynced.popleft())
        self._cluster.log_oracle.stored(self.name, self.disk, committed)

    def make_snapshot(self, encode: Callable[[], bytes]) -> None:
        self.later(SNAPSHOT_S, self._snapshot_made, encode())

    def _snapshot_made(self, snapshot: bytes) -> None:
        self.core.snapshot_made(snapshot, self.clock.read())

    def calendar(self) -> datetime:
        return self.world.calendar(self.calendar_ahead_s)

    def log(self, event: str, **fields: object) -> None:
        self.world.note(self.name, event, **fields)
        if event == REQUEST_CRASHED:
            raise RuntimeError(fields)
        if event == LEADER_FAILED:
            raise  # The controller would carry on. Here the error that it caught ends the run.
