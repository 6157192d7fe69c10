"""One controller: the log, the ledger built from it, and a leader whenever it is elected."""

from collections.abc import Callable
from random import Random

from wattlease import raft
from wattlease.control import wire
from wattlease.control.arrays import LONG_AGO, NEVER
from wattlease.control.clock import CLOCK_SAMPLE_S, CalendarClock
from wattlease.control.decisions import Reply
from wattlease.control.fleet.allocations import Allocations
from wattlease.control.fleet.inventory import Inventory
from wattlease.control.host import Health, Host
from wattlease.control.leader import Leader
from wattlease.control.metering.history import BaselineSync, History
from wattlease.control.metering.rescoping import rescoped
from wattlease.control.proposals import Proposals
from wattlease.control.requests.handler import RequestHandler
from wattlease.control.requests.router import LeaderTerm, RequestRouter
from wattlease.ledger import entries, state
from wattlease.ledger.records import State
from wattlease.model import packing
from wattlease.model.api import Caller, Problem, Request, Role
from wattlease.model.copies import Fetched, Synced
from wattlease.model.formats import TooNewError
from wattlease.model.lanes import Lane
from wattlease.model.leases import Digest
from wattlease.model.release import THIS
from wattlease.model.site import Site
from wattlease.model.site_diff import SiteDiff
from wattlease.model.timing import LeaseTime

COMPACT_BYTES = 4 << 20
UNFIT_DELAY_S = 2.0
"""A controller that cannot lead stands this much later: it may hold entries that others need."""


class Replica:
    node_type = raft.Node
    leader_type = Leader
    ledger_type = state.Ledger
    compact_bytes = COMPACT_BYTES
    release = THIS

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
        self._filed, self._filed_packed = site, packing.pack(site)
        """Packed now, so that adopting a large site does not hold up the heartbeats."""
        self._inventory = Inventory(site, host.has_switches)
        self._followed = self._filed_packed
        self._adopting = 0, 0
        self._changing = False
        """An inventory entry is on its way, and requests wait to be judged by it."""
        self._allocations = Allocations(self._inventory, self.ledger_type(State()))
        self._history = History(self._inventory.halls)
        self._clock = CalendarClock(host.calendar(), now)
        self._clock_sample_at = now
        self.leader: Leader | None = None
        self._handler: RequestHandler | None = None
        self._proposals = Proposals(
            self.node, self._clock, host, self.release, lambda: self.ledger.state.format
        )
        self._requests = RequestRouter(self.node, self._clock, host.send, rng.getrandbits(62))
        self._served: Lane | None = None
        self._served_at = LONG_AGO
        self._fault: str | None = None
        self._snapshot_bytes = self._logged_bytes = 0
        # A snapshot holds up the loop, so no two controllers make theirs at the same entry.
        self._stagger = 1 + sum(peer.name < name for peer in peers) / (2 * len(peers))
        self._announced = "", 0
        self._advance(now)

    @property
    def ledger(self) -> state.Ledger:
        return self._allocations.ledger

    @property
    def site(self) -> Site:
        """Another object after each change to the inventory."""
        return self._inventory.site

    @property
    def members(self) -> tuple[raft.Member, ...]:
        return tuple(self.node.contacts)

    @property
    def wake_at(self) -> LeaseTime:
        wake_at = min(self._node_wake_at, self._clock_sample_at, self._requests.wake_at)
        if self.leader is None:
            return wake_at
        serve_at = NEVER if self._changing else self._requests.backlog.wake_at
        return min(wake_at, self.leader.wake_at, serve_at)

    @property
    def _node_wake_at(self) -> LeaseTime:
        unfit = self._fault is not None and self.node.role == "follower"
        return self.node.wake_at + UNFIT_DELAY_S * unfit

    def health(self, now: LeaseTime) -> Health:
        node, fault = self.node, self._fault
        ready = node.role != "recovering" and self._requests.route is not None and not fault
        waiting_for = tuple(node.waiting_for)
        return Health(
            node.role, node.leader, node.term, ready, node.commit_index, waiting_for, fault
        )

    def tick(self, now: LeaseTime) -> None:
        self._now, self._served = now, None
        if self._fault is None or now >= self._node_wake_at:
            self.node.tick(now)
        self._advance(now)
        if now >= self._clock_sample_at:
            self._clock_sample(now)
        self._requests.tick(now)
        self._work(now)
        self._advance(now)

    def ticked(self, now: LeaseTime) -> None:
        """When `tick` returned. A lane pays for the time that its requests took."""
        if self._served is not None:
            self._requests.backlog.charge(self._served, now - self._served_at, self._served_at)
            self._served = None

    def receive(self, sender: str, message: wire.ToController, now: LeaseTime) -> None:
        self._now = now
        if self.leader and isinstance(message, Digest | Synced | wire.ClockSample):
            self.leader.upgrades.hear(sender, message.build, now)
        match message:
            case Digest():
                if self.leader:
                    self.leader.on_digest(sender, message, now)
            case Synced() | Fetched():
                if self.leader:
                    self.leader.copy_manager.receive(sender, message, now)
            case wire.ForwardedRequest() | wire.ForwardedAnswer() | wire.AnswerChunk():
                self._requests.receive(sender, message, now)
            case wire.ClockSample():
                self._clock.hear(sender, message.calendar_s, now)
            case BaselineSync():
                if not self.leader:
                    self._history.follow(message)
            case _:
                self.node.receive(sender, message, now)
        self._advance(now)

    def request(
        self, request: Request, actor: str, reply: Reply, now: LeaseTime, role: Role = "read"
    ) -> None:
        """`role` decides only what the answer shows."""
        self.take(request, Caller(actor, role), reply, now)

    def take(self, request: Request, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        self._now = now
        if self._in_format(request, reply) is not None:
            self._requests.take(request, caller, reply, now)
        self._advance(now)

    def _in_format(self, request: Request, reply: Reply) -> Request | None:
        """During an upgrade a request means what it would to the old release, or is turned away."""
        try:
            return self.release.as_held_in(in_use := self.ledger.state.format, request)
        except TooNewError as error:
            why = f"format {in_use} is in use, and cannot hold this request ({error})"
            reply(Problem("unavailable", f"finish the upgrade first: {why}"))
            return None

    def _handle(self, request: Request, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        if self._handler and (held := self._in_format(request, reply)) is not None:
            self._handler.handle(held, caller, reply, now)

    def written(self, write_id: int, now: LeaseTime) -> None:
        self._now = now
        self.node.written(write_id, now)
        self._advance(now)

    def link_closed(self, peer: str, now: LeaseTime) -> None:
        self.node.suspect(peer, now)

    def switch_read(self, server: str, on: bool | None, now: LeaseTime) -> None:
        if self.leader and (index := self.site.index_of.get(server)) is not None:
            self.leader.sleep.switch_read(index, on, now)

    def site_meter(self, power_w: float, now: LeaseTime) -> None:
        if self.leader:
            self.leader.read_site_meter(power_w, now)

    def _clock_sample(self, now: LeaseTime) -> None:
        self._clock_sample_at = now + CLOCK_SAMPLE_S
        calendar = self._host.calendar()
        self._clock.adjust(calendar, {member.name for member in self.node.members}, now)
        self._tell_peers(wire.ClockSample(calendar.timestamp(), self.release.build))
        if self.leader is None:
            self._check_site()
        elif self.leader.cut_off(now):
            self._host.log("resigning: most relays are out of reach")
            self.node.resign(now)
            self._advance(now)
        else:
            self._proposals.raise_format(self.leader.upgrades.tick(self.release.build, now), now)
            if self.ledger.state.inventory is None and not self._changing:
                self._adopt(self.leader, now)

    def _adopt(self, leader: Leader, now: LeaseTime) -> None:
        """Log the site file, once a server has shown that it is one that works."""
        attempt = leader.term, self.ledger.state.format
        if attempt != self._adopting and leader.settled and leader.recent(now).responsive.any():
            self._adopting = attempt
            self._append(entries.InventoryChanged(0, self._filed_packed), "", lambda: None)

    def _check_site(self) -> None:
        known, self._fault = self._fault, None
        try:
            self._allocations.check()
        except ValueError as error:
            self._fault = str(error)
            if self._fault != known:
                self._host.log("cannot lead", why=self._fault)

    def _work(self, now: LeaseTime) -> None:
        """One piece of work, so that the log and the links get a turn before the next."""
        if self.leader is None or self._handler is None:
            return
        backlog, due_at = self._requests.backlog, self.leader.wake_at
        if now < due_at:
            lane = None if self._changing else backlog.next_lane(now)
        elif self._served_at < due_at and not self._changing and backlog.is_ready("event", now):
            lane = "event"  # Only the grid goes before the power loop, and only for one step.
        else:
            self.leader.tick(now)
            return
        if lane is not None:
            self._served, self._served_at = lane, now
            self._requests.serve(lane, self._handle, now)

    def _tell_peers(self, message: wire.ClockSample | BaselineSync) -> None:
        for member in self.node.members:
            if member.name != self._name:
                self._host.send(member.name, message)

    def _append(self, change: entries.Change, actor: str, applied: Callable[[], None]) -> bool:
        appended = self._proposals.append(change, actor, applied, self._now)
        self._changing |= appended and isinstance(change, entries.InventoryChanged)
        return appended

    def _advance(self, now: LeaseTime) -> None:
        """Carry out the log's effects, until they cause no more."""
        while True:
            effects = self.node.drain(now)
            for write in effects.writes:
                self._host.write(write)
            for to, message in effects.sends:
                self._host.send(to, message)
            if self.leader and (self.node.role != "leader" or self.node.term != self.leader.term):
                self._leave_office()
            if effects.restore is not None:
                self._restore(effects.restore)
            for entry in effects.committed:
                self._apply(entry, now)
            compact_bytes = max(self.compact_bytes, self._snapshot_bytes) * self._stagger
            if effects.committed and self._logged_bytes > compact_bytes:
                self._compact(effects.committed[-1].index)
            rerouted = self._follow_role(now)
            for number in effects.reads if self.leader else ():
                self._requests.confirmed(number, now)
            if not (effects.committed or rerouted):
                self._requests.backlog.log_full = self._proposals.full
                return

    def _leave_office(self) -> None:
        self.leader = self._handler = None
        self._changing = False
        self._proposals.clear()

    def _follow_inventory(self, ledger: state.Ledger) -> bool:
        """Take up the ledger's inventory. True if there is now another `Inventory`."""
        logged, self._changing = ledger.state.inventory, False
        packed = logged.packed if logged else self._filed_packed
        if packed == self._followed:
            return False
        site, self._followed = packing.unpack(packed, self._filed), packed
        same_rows = (site.index_of, site.relays) == (self.site.index_of, self.site.relays)
        if same_rows and not SiteDiff(self.site, site).lines:
            return False
        self._history = rescoped(self._history, self._allocations, site)
        self._inventory = Inventory(site, self._host.has_switches)
        self._host.log("inventory", revision=ledger.revision, servers=len(site.servers))
        return True

    def _inventory_changed(self, now: LeaseTime) -> None:
        """A leader's arrays are all made anew in each term, and a new term lapses no lease."""
        if self._follow_inventory(self.ledger):
            self._allocations = Allocations(self._inventory, self.ledger)
            if self.leader:
                self._leave_office()
                self.node.stand_again(now)

    def _restore(self, snapshot: bytes) -> None:
        ledger = self.ledger_type(state.decode(snapshot, self.release))
        self._follow_inventory(ledger)
        self._allocations = Allocations(self._inventory, ledger)
        self._snapshot_bytes, self._logged_bytes = len(snapshot), 0

    def _compact(self, index: int) -> None:
        snapshot = self.release.encode(self.ledger.state)
        self.node.compact(index, snapshot)
        self._snapshot_bytes, self._logged_bytes = len(snapshot), 0

    def _apply(self, entry: raft.Entry, now: LeaseTime) -> None:
        self._logged_bytes += len(entry.data) + 64
        if not entry.data:
            return
        change, jobs = self.ledger.apply(entry.data, self.release)
        for job in jobs:
            self._allocations.job_changed(job)
        if isinstance(change, entries.SleepChanged):
            self._allocations.servers_changed(change.servers)
        elif isinstance(change, entries.ServiceChanged):
            self._allocations.servers_changed([change.server])
        if self.leader:
            self.leader.applied(change, jobs, now)
        self._proposals.applied(entry.index)
        if isinstance(change, entries.InventoryChanged):
            self._inventory_changed(now)

    def _follow_role(self, now: LeaseTime) -> bool:
        """Take office if elected. True if that may have caused more effects."""
        node = self.node
        if (node.role, node.term) != self._announced:
            self._announced = node.role, node.term
            self._host.log("role", role=node.role, term=node.term)
        if self.leader is None and node.established:
            self._check_site()
            if self._fault:
                node.resign(now)
                return True
            self._take_office(now)
        serving = node.leader != self._name or (self.leader is not None and self.leader.ready)
        route = LeaderTerm(node.leader, node.term) if node.leader and serving else None
        if route == self._requests.route:
            return False
        self._requests.follow(route, now)
        return True

    def _take_office(self, now: LeaseTime) -> None:
        node = self.node
        self.leader = self.leader_type(
            node,
            self._allocations,
            self._history,
            self._clock,
            self._host,
            self._rng,
            self._append,
            lambda: self._tell_peers(self._history.baseline_sync(node.term)),
            now,
        )
        self._handler = RequestHandler(self.leader, node, self._name)
