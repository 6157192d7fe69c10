"""One controller: the log, the ledger built from it, and a leader whenever it is elected."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random

from wattlease import raft
from wattlease.control import wire
from wattlease.control.arrays import LONG_AGO, NEVER
from wattlease.control.clock import CHIME_S, Clock
from wattlease.control.desk import Desk
from wattlease.control.history import History, Pulse
from wattlease.control.host import Health, Host
from wattlease.control.inventory import Inventory
from wattlease.control.leader import Leader
from wattlease.control.office import Reply
from wattlease.control.roster import Roster
from wattlease.ledger import entries, state
from wattlease.ledger.records import FORMAT, State
from wattlease.model.api import Outcome, Problem, Request
from wattlease.model.copies import Fetched, Synced
from wattlease.model.leases import Digest
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime

PATIENCE_S = 1.5
"""A request waits this long, which covers an election, before it fails as unavailable."""
FORWARD_AGAIN_S = 0.25
MAX_WAITING = 20_000
COMPACT_BYTES = 4 << 20


@dataclass
class Waiting:
    request: Request
    actor: str
    reply: Reply
    give_up_at: LeaseTime
    forwarded: bool
    """It came from another controller, and goes no further."""
    sent_to: tuple[str, int] | None = None
    sent_at: LeaseTime = LONG_AGO


class Replica:
    node_type = raft.Node
    leader_type = Leader
    ledger_type = state.Ledger
    compact_bytes = COMPACT_BYTES

    def __init__(
        self, site: Site, name: str, stored: raft.Stored, host: Host, rng: Random, now: LeaseTime
    ) -> None:
        site.timing.check(site.ratings)
        self._name = name
        self._host = host
        self._rng = rng
        self._now = now
        peers = tuple(raft.Member(each.name, each.address) for each in site.controllers)
        timing = site.timing
        self.node = self.node_type(
            name, stored, peers, timing.heartbeat_s, timing.election_s, rng, now
        )
        self._inventory = Inventory(site, host.has_switches)
        self._roster = Roster(self._inventory, self.ledger_type(State()))
        self._history = History(self._inventory.halls)
        self._clock = Clock(host.calendar(), now)
        self._chime_at = self._sweep_at = now
        self.leader: Leader | None = None
        self._desk: Desk | None = None
        self._on_commit: dict[int, Callable[[], None]] = {}
        self._waiting: dict[int, Waiting] = {}
        self._number = rng.getrandbits(62)
        self._route: tuple[str, int] | None = None
        self._snapshot_bytes = self._logged_bytes = 0
        self._announced = "", 0
        self._advance(now)

    @property
    def ledger(self) -> state.Ledger:
        return self._roster.ledger

    @property
    def members(self) -> tuple[raft.Member, ...]:
        return tuple(self.node.contacts)

    @property
    def wake_at(self) -> LeaseTime:
        leader_at = self.leader.wake_at if self.leader else NEVER
        sweep_at = self._sweep_at if self._waiting else NEVER
        return min(self.node.wake_at, self._chime_at, leader_at, sweep_at)

    def health(self, now: LeaseTime) -> Health:
        node = self.node
        ready = node.role != "recovering" and self._route is not None
        return Health(
            node.role, node.leader, node.term, ready, node.commit_index, tuple(node.waiting_for)
        )

    def tick(self, now: LeaseTime) -> None:
        self._now = now
        self.node.tick(now)
        self._advance(now)
        if now >= self._chime_at:
            self._chime_at = now + CHIME_S
            calendar = self._host.calendar()
            self._clock.adjust(calendar, {member.name for member in self.node.members}, now)
            self._tell_peers(wire.Chime(calendar.timestamp()))
            if self.leader and self.leader.cut_off(now):
                self._host.log("resigning: most relays are out of reach")
                self.node.resign(now)
                self._advance(now)
        if self.leader and now >= self.leader.wake_at:
            self.leader.tick(now)
        if self._waiting and now >= self._sweep_at:
            self._sweep(now)
        self._advance(now)

    def receive(self, sender: str, message: wire.ToController, now: LeaseTime) -> None:
        self._now = now
        match message:
            case Digest():
                if self.leader:
                    self.leader.on_digest(sender, message, now)
            case Synced() | Fetched():
                if self.leader:
                    self.leader.office.keeper.receive(sender, message, now)
            case wire.Ask():
                reply = partial(self._answer_peer, sender, message.number)
                self._take(
                    Waiting(message.request, message.actor, reply, now + PATIENCE_S, True), now
                )
            case wire.Answer():
                self._finish(message.number, message.problem or message.body)
            case wire.Chime():
                self._clock.hear(sender, message.calendar_s, now)
            case Pulse():
                if not self.leader:
                    self._history.follow(message)
            case _:
                self.node.receive(sender, message, now)
        self._advance(now)

    def request(self, request: Request, actor: str, reply: Reply, now: LeaseTime) -> None:
        self._now = now
        self._take(Waiting(request, actor, reply, now + PATIENCE_S, False), now)
        self._advance(now)

    def written(self, write_id: int, now: LeaseTime) -> None:
        self._now = now
        self.node.written(write_id, now)
        self._advance(now)

    def link_closed(self, peer: str, now: LeaseTime) -> None:
        self.node.suspect(peer, now)

    def switch_read(self, server: str, on: bool | None, now: LeaseTime) -> None:
        if self.leader:
            self.leader.sleep.switch_read(self._inventory.site.index_of[server], on, now)

    def site_meter(self, power_w: float, now: LeaseTime) -> None:
        if self.leader:
            self.leader.site_meter(power_w, now)

    def _take(self, waiting: Waiting, now: LeaseTime) -> None:
        if len(self._waiting) >= MAX_WAITING:
            waiting.reply(Problem("unavailable", "too many requests are waiting"))
            return
        self._number += 1
        self._waiting[self._number] = waiting
        self._dispatch(self._number, waiting, now)

    def _dispatch(self, number: int, waiting: Waiting, now: LeaseTime) -> None:
        route = self._route
        if route is None:
            return
        if route[0] == self._name:
            if waiting.sent_to != route:
                self.node.read(number, now)
        elif not waiting.forwarded:
            self._host.send(route[0], wire.Ask(number, waiting.actor, waiting.request))
        waiting.sent_to, waiting.sent_at = route, now

    def _sweep(self, now: LeaseTime) -> None:
        self._sweep_at = now + FORWARD_AGAIN_S / 4
        for number, waiting in list(self._waiting.items()):
            if now >= waiting.give_up_at:
                why = "the leader has not answered" if self._route else "there is no leader"
                self._finish(
                    number, Problem("unavailable", f"{why}: is a quorum of controllers up?")
                )
            elif waiting.sent_to != self._route or now - waiting.sent_at > FORWARD_AGAIN_S:
                self._dispatch(number, waiting, now)

    def _finish(self, number: int, outcome: Outcome) -> None:
        if waiting := self._waiting.pop(number, None):
            waiting.reply(outcome)

    def _answer_peer(self, peer: str, number: int, outcome: Outcome) -> None:
        if isinstance(outcome, bytes):
            self._host.send(peer, wire.Answer(number, outcome, None))
        else:
            self._host.send(peer, wire.Answer(number, b"", outcome))

    def _tell_peers(self, message: wire.Chime | Pulse) -> None:
        for member in self.node.members:
            if member.name != self._name:
                self._host.send(member.name, message)

    def _append(self, change: entries.Change, actor: str, applied: Callable[[], None]) -> bool:
        record = entries.Record(FORMAT, self._clock.calendar(self._now), actor, change)
        try:
            self._on_commit[self.node.propose(state.encode(record), self._now)] = applied
        except (raft.BusyError, raft.NotLeaderError):
            return False
        return True

    def _advance(self, now: LeaseTime) -> None:
        """Carry out the log's effects, until they cause no more."""
        while True:
            effects = self.node.drain(now)
            for write in effects.writes:
                self._host.write(write)
            for to, message in effects.sends:
                self._host.send(to, message)
            if self.leader and (self.node.role != "leader" or self.node.term != self.leader.term):
                self.leader = self._desk = None
                self._on_commit.clear()
            if effects.restore is not None:
                self._restore(effects.restore)
            for entry in effects.committed:
                self._apply(entry, now)
            compact_bytes = max(self.compact_bytes, self._snapshot_bytes)
            if effects.committed and self._logged_bytes > compact_bytes:
                self._compact(effects.committed[-1].index)
            rerouted = self._follow_role(now)
            for number in effects.reads:
                if self._desk and (waiting := self._waiting.get(number)):
                    self._desk.handle(
                        waiting.request, waiting.actor, partial(self._finish, number), now
                    )
            if not (effects.committed or effects.reads or rerouted):
                return

    def _restore(self, snapshot: bytes) -> None:
        self._roster = Roster(self._inventory, self.ledger_type(state.decode(snapshot)))
        self._snapshot_bytes, self._logged_bytes = len(snapshot), 0

    def _compact(self, index: int) -> None:
        snapshot = state.encode(self.ledger.state)
        self.node.compact(index, snapshot)
        self._snapshot_bytes, self._logged_bytes = len(snapshot), 0

    def _apply(self, entry: raft.Entry, now: LeaseTime) -> None:
        self._logged_bytes += len(entry.data) + 64
        if not entry.data:
            return
        change, jobs = self.ledger.apply(entry.data)
        for job in jobs:
            self._roster.job_changed(job)
        if isinstance(change, entries.SleepChanged):
            self._roster.servers_changed(change.servers)
        elif isinstance(change, entries.ServiceChanged):
            self._roster.servers_changed([change.server])
        if self.leader:
            self.leader.applied(change, jobs, now)
        if applied := self._on_commit.pop(entry.index, None):
            applied()

    def _follow_role(self, now: LeaseTime) -> bool:
        """Take office if elected. True if requests now go somewhere new."""
        node = self.node
        if (node.role, node.term) != self._announced:
            self._announced = node.role, node.term
            self._host.log("role", role=node.role, term=node.term)
        if self.leader is None and node.established:
            self.leader = self.leader_type(
                node,
                self._roster,
                self._history,
                self._clock,
                self._host,
                self._rng,
                self._append,
                lambda: self._tell_peers(self._history.pulse(node.term)),
                now,
            )
            self._desk = Desk(self.leader, node, self._name)
        serving = node.leader != self._name or (self.leader is not None and self.leader.ready)
        route = (node.leader, node.term) if node.leader and serving else None
        if route == self._route:
            return False
        self._route = route
        self._sweep(now)
        return True
