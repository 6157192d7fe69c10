"""One member of a replicated service: its log, its state, and a leader whenever it is elected.

A service subclasses `LogReplica`. It supplies a state machine, which every member runs, and a
leader, which is made anew for each term. Elections, snapshots, the calendar, forwarding and the
queues of requests are all handled here, and so is any error that the leader raises.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable
from datetime import datetime
from random import Random
from traceback import format_exc
from typing import Generic, ParamSpec, Protocol, TypeVar

from wattlease import raft
from wattlease.model.api import Caller, Reply, Request, Role
from wattlease.model.calls import Call
from wattlease.model.release import THIS
from wattlease.model.timing import LONG_AGO, NEVER, LeaseTime, Timing
from wattlease.model.views import SelfCheck
from wattlease.replication import wire
from wattlease.replication.audit import THE_CLUSTER
from wattlease.replication.backlog import GIVE_WAY_S, Line
from wattlease.replication.calls import Calls
from wattlease.replication.clock import CLOCK_SAMPLE_S, CalendarClock
from wattlease.replication.entries import Change, CommonChange, CommonState, EntryRules, Noted
from wattlease.replication.failures import LEADER_FAILED, LOCAL_ERRORS, LeaderFailures, Remedy
from wattlease.replication.handler import CommonHandler, Tenure
from wattlease.replication.host import Health, LogHost
from wattlease.replication.pieces import LongWork
from wattlease.replication.proposals import Proposals
from wattlease.replication.router import PATIENCE_S, LeaderTerm, RequestRouter

COMPACT_BYTES = 4 << 20
UNFIT_DELAY_S = 2.0
"""A controller that cannot lead stands this much later: it may hold entries that others need."""
STARVED_S = 0.4
"""A request goes before a round that is due once none has had a turn for this long."""

LONG_WORK_S, BREATH_S = 0.25, 0.15
"""After work that took the first, the leader does none of its own for the second. Otherwise late
rounds would follow each other with no time between for a heartbeat or a handshake."""


class TermLeader(Protocol):
    """The part of a service that decides, which lives for one term."""

    @property
    def ready(self) -> bool:
        """Whether it knows enough to judge requests. They wait until then."""

    @property
    def wake_at(self) -> LeaseTime: ...

    def tick(self, now: LeaseTime) -> None: ...


Lead = TypeVar("Lead", bound=TermLeader)
Message = TypeVar("Message")
"""What a service's members receive, beside the log's own messages."""
Given = ParamSpec("Given")


def patience(timing: Timing) -> raft.LeaderWait:
    quiet_s = timing.quiet_s
    return raft.LeaderWait(quiet_s, timing.stagger_s, timing.stall_s, quiet_s / 2, timing.pulse_s)


class LogReplica(ABC, Generic[Change, Lead, Message]):
    node_type = raft.Node
    compact_bytes = COMPACT_BYTES
    patience_s = PATIENCE_S
    release = THIS
    rules: EntryRules[Change]

    def __init__(
        self,
        name: str,
        peers: tuple[raft.Member, ...],
        timing: Timing,
        stored: raft.Stored,
        host: LogHost,
        rng: Random,
        now: LeaseTime,
    ) -> None:
        """A subclass makes its own parts next, and then calls `_advance`, which reads the log."""
        self._name, self._timing, self._host, self._now = name, timing, host, now
        periods = timing.heartbeat_s, timing.election_s
        self.node = self.node_type(
            name, stored, peers, *periods, rng, now, raft.RaftLimits(), patience(timing)
        )
        self._changing = False
        """An exclusive entry is on its way, and requests wait to be judged by it."""
        self._clock = CalendarClock(host.calendar(), now)
        self._clock_sample_at = now
        self.checks: dict[str, SelfCheck] = {}
        """By controller. The host keeps them up to date."""
        self.leader: Lead | None = None
        self._handler: CommonHandler[Change] | None = None
        self._stand_in: CommonHandler[Change] | None = None
        """Set for as long as this controller is in office, which is in `_term`."""
        self._term = 0
        self._failures = LeaderFailures()
        self._remedy: Remedy | None = None
        self._proposals = Proposals(
            self.node, self._clock, host.log, self.rules, self.release, lambda: self.state.format
        )
        boot = rng.getrandbits(62)
        self._requests = RequestRouter(
            self.node, self._clock, host.send, boot, self.patience_s, self._start_and_deadline
        )
        self.long_work = LongWork()
        self._give_way_s = GIVE_WAY_S
        """How long costly requests wait for an urgent answer that is nearly made."""
        self._served: Line | None = None
        self._served_at = self._idle_at = LONG_AGO
        """When a lane last had a turn, and when no request was last being kept waiting."""
        self._rested_at = LONG_AGO
        self._fault: str | None = None
        self._snapshot_bytes = self._logged_bytes = 0
        self._compacting: tuple[CommonState, int] | None = None
        """The state of which a snapshot is being made, and its last entry."""
        # A snapshot keeps a disk busy, so no two controllers make theirs at the same entry.
        self._stagger = 1 + sum(peer.name < name for peer in peers) / (2 * len(peers))
        self._announced = "", 0
        self._applied_index = 0
        self._left_out: set[tuple[int, int]] = set()
        """The term and index of each entry that the state machine has failed on."""
        self._advanced_at = self._woke_at = now

    # The state machine.

    @property
    @abstractmethod
    def state(self) -> CommonState:
        """All that the log has built. A snapshot is this, encoded."""

    @abstractmethod
    def _restore(self, snapshot: bytes) -> None:
        """Replace the state."""

    @abstractmethod
    def _apply_entry(self, data: bytes, now: LeaseTime) -> Change | CommonChange:
        """Apply a committed entry, tell the leader if there is one, and return its change."""

    # The leader.

    @abstractmethod
    def _govern(self, tenure: Tenure[Change], now: LeaseTime) -> None:
        """Set `leader`, and `_handler`, which answers requests with its help."""

    @abstractmethod
    def _stand_in_for(self, tenure: Tenure[Change]) -> CommonHandler[Change]:
        """What answers from the state alone, while the leader keeps failing."""

    @abstractmethod
    def _hear(self, sender: str, message: Message | wire.ClockSample, now: LeaseTime) -> None:
        """Take one of the service's own messages, or what a clock sample says besides the time."""

    @abstractmethod
    def _review(self, leader: Lead, now: LeaseTime) -> None:
        """The leader's housekeeping, twice a second."""

    # What a service may also change.

    def _sample(self, now: LeaseTime) -> wire.ClockSample:
        return wire.ClockSample(self._host.calendar().timestamp(), self.release.build)

    def _drain_leader(self, now: LeaseTime) -> None:
        """Carry out what the leader's last steps have asked for, if it gives that as values."""
        return

    def _unfitness(self) -> str | None:
        """Why this member cannot lead, if it cannot."""
        return None

    def _answered_here(
        self, request: Request, caller: Caller, reply: Reply, now: LeaseTime
    ) -> bool:
        """True if this member has taken a request that waits for no leader."""
        return False

    def _is_confirming(self) -> bool:
        """Whether an urgent answer is nearly made, so that other requests should give way."""
        return False

    # What the host calls.

    @property
    def members(self) -> tuple[raft.Member, ...]:
        return tuple(self.node.contacts)

    @property
    def wake_at(self) -> LeaseTime:
        wake_at = min(self._node_wake_at, self._clock_sample_at, self._requests.wake_at)
        if self._stand_in is None:
            return wake_at
        if self.long_work.busy:
            go_on_at = max(self._now, self._requests.hushed_until)
            return min(self._node_wake_at, self._requests.wake_at, go_on_at)
        serve_at = NEVER if self._changing else self._requests.backlog.wake_at
        return min(wake_at, max(min(self._due_at, serve_at), self._requests.hushed_until))

    @property
    def _due_at(self) -> LeaseTime:
        return max(self.leader.wake_at, self._rested_at) if self.leader else self._failures.retry_at

    @property
    def _unfit(self) -> bool:
        return (self._fault is not None or self._failures.lasting) and self.node.role == "follower"

    @property
    def _node_wake_at(self) -> LeaseTime:
        return self.node.wake_at + UNFIT_DELAY_S * self._unfit

    def health(self, now: LeaseTime) -> Health:
        node, fault = self.node, self._fault
        ready = node.role != "recovering" and self._requests.route is not None and not fault
        waiting_for, fault = tuple(node.waiting_for), fault or self._failures.fault
        return Health(
            node.role, node.leader, node.term, ready, node.commit_index, waiting_for, fault
        )

    def _awake_s(self, now: LeaseTime) -> float:
        """For how long a leader has taken steps with no long gap between them."""
        stalled = now > self._advanced_at + 2 * self._timing.election_s
        return 0.0 if stalled else now - self._woke_at

    def calendar_s(self, now: LeaseTime) -> float:
        """The cluster's time, in seconds since 1970."""
        return self._clock.seconds(now)

    def tick(self, now: LeaseTime) -> None:
        self._now, self._served = now, None
        if not self._unfit or now >= self._node_wake_at:
            self.node.tick(now)
        self._advance(now)
        if now >= self._clock_sample_at and not self.long_work.busy:
            self._clock_sample(now)
        self._requests.tick(now)
        self._work(now)
        self._advance(now)

    def ticked(self, now: LeaseTime) -> None:
        """When `tick` returned. A lane pays for the time that its requests took."""
        if self._served is not None:
            self._requests.backlog.charge(self._served, now - self._now, self._now)
            self._served = None
        elif now > self._now + LONG_WORK_S:
            self._rested_at = now + BREATH_S

    def receive(self, sender: str, message: Message | wire.BetweenReplicas, now: LeaseTime) -> None:
        self._now = now
        if isinstance(message, raft.Message):
            self.node.receive(sender, message, now)
        elif isinstance(message, wire.Forwarding):
            self._requests.receive(sender, message, now)
        else:
            if isinstance(message, wire.ClockSample):
                self._clock.hear(sender, message.calendar_s, now)
                if not self._clock.compared:
                    self._adjust_clock(now)
            self._hear(sender, message, now)
        self.node.beat(now)
        self._advance(now)

    def request(
        self, request: Request, actor: str, reply: Reply, now: LeaseTime, role: Role = "read"
    ) -> None:
        """`role` decides only what the answer shows."""
        self.take(request, Caller(actor, role), reply, now)

    def take(self, request: Request, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        self._now = now
        if not self._answered_here(request, caller, reply, now):
            self._requests.take(request, caller, reply, now)
        self._advance(now)

    @abstractmethod
    def _start_and_deadline(self, event: str) -> tuple[datetime, float] | None:
        """Of an open event, as far as this controller has applied the log."""

    def _handle(self, request: Request, caller: Caller, reply: Reply, now: LeaseTime) -> None:
        handler = self._stand_in if self._failures.lasting else self._handler
        if self._answered_here(request, caller, reply, now):
            return
        if handler:
            handler.handle(request, caller, reply, now)

    def written(self, write_id: int, now: LeaseTime) -> None:
        self._now = now
        self.node.written(write_id, now)
        self._advance(now)

    def snapshot_made(self, snapshot: bytes | None, now: LeaseTime) -> None:
        """None if it could not be made. The log then grows by as much again before the next try."""
        self._now, compacting, self._compacting = now, self._compacting, None
        # Another member's snapshot, or another history, may have replaced the log meanwhile.
        if snapshot and compacting and compacting[0] is self.state:
            if compacting[1] <= self.node.commit_index:
                self.node.compact(compacting[1], snapshot)
            self._snapshot_bytes = len(snapshot)
        self._advance(now)

    def pulse(self, now: LeaseTime) -> None:
        self.node.pulse(now)

    def link_closed(self, peer: str, now: LeaseTime) -> None:
        self.node.suspect(peer, now)

    def _adjust_clock(self, now: LeaseTime) -> None:
        self._clock.adjust(self._host.calendar(), {x.name for x in self.node.members}, now)

    def _clock_sample(self, now: LeaseTime) -> None:
        self._clock_sample_at = now + CLOCK_SAMPLE_S
        self._adjust_clock(now)
        self._tell_peers(self._sample(now))
        self._failures.tick(now)
        if self.leader is None:
            self._check_fitness()
        else:
            self._contain(self._review, self.leader, now)
            self._advance(now)

    def _check_fitness(self) -> None:
        known, self._fault = self._fault, self._unfitness()
        if self._fault and self._fault != known:
            self._host.log("cannot lead", why=self._fault)

    def _contain(
        self, work: Callable[Given, object], *given: Given.args, **named: Given.kwargs
    ) -> None:
        """Do some of the leader's work. If that fails, it is dropped and the log goes on."""
        try:
            work(*given, **named)
        except Exception as error:
            self._fail(error)

    def _fail(self, error: Exception) -> None:
        self._host.log(LEADER_FAILED, error=format_exc())
        if self._failures.governing:
            self._remedy = self._failures.failed(error, self._now)
        self._drop_leader()

    def _drop_leader(self) -> None:
        self.leader = self._handler = None
        self.long_work.clear()

    def _work(self, now: LeaseTime) -> None:
        """One piece of work, so that the log and the links get a turn before the next."""
        if self._stand_in is None or now < self._requests.hushed_until:
            return
        if self.long_work.busy:
            self._work_in_pieces(now)
            return
        backlog, due_at = self._requests.backlog, self._due_at
        if now < due_at or backlog.wake_at > now:
            self._idle_at = now
        if now < due_at:
            lane = None if self._changing else backlog.next_lane(now)
        elif self._served_at < due_at and not self._changing and backlog.is_ready("event", now):
            lane = "event"  # Only the grid goes before the power loop, and only for one step.
        elif not self._changing and self._is_starved(now):
            lane = backlog.next_lane(now)  # Rounds that leave no gap must not shut clients out.
        else:
            if self.leader:
                self._contain(self.leader.tick, now)
            else:
                self._remedy = "start afresh"
            return
        if lane is not None:
            self._served, self._served_at = lane, now
            self._requests.serve(lane, self._handle, now)

    def _work_in_pieces(self, now: LeaseTime) -> None:
        backlog = self._requests.backlog
        if backlog.wants_a_turn("event", now):
            self._contain(self.long_work.cut_short)
        elif backlog.is_ready("status", now) and not self._changing:
            self._served = "status"  # Other lines are no less starved for this.
            self._requests.serve("status", self._handle, now)
            return
        self._contain(self.long_work.go_on, now)

    def _is_starved(self, now: LeaseTime) -> bool:
        since = max(self._served_at, self._idle_at)
        return now > since + STARVED_S and self._requests.backlog.wake_at <= now

    def _tell_peers(self, message: wire.ClockSample | Message) -> None:
        for member in self.node.members:
            if member.name != self._name:
                self._host.send(member.name, message)

    def _append(
        self,
        change: Change | CommonChange,
        actor: str,
        applied: Callable[[], None],
        call: Call | None = None,
    ) -> bool:
        appended = self._proposals.append(change, actor, applied, self._now, call)
        self._changing |= appended and isinstance(change, self.rules.exclusive)
        return appended

    def _advance(self, now: LeaseTime) -> None:
        """Carry out the log's effects, until they cause no more."""
        self._woke_at, self._advanced_at = now - self._awake_s(now), now
        while True:
            self._drain_leader(now)
            effects = self.node.drain(now, may_apply=not self.long_work.under_way)
            for write in effects.writes:
                self._host.write(write)
            for to, message in effects.sends:
                self._host.send(to, message)
            if self._stand_in and (self.node.role, self.node.term) != ("leader", self._term):
                self._leave_office()
            if effects.restore is not None:
                self._restore(effects.restore)
                self._snapshot_bytes, self._logged_bytes = len(effects.restore), 0
            for entry in effects.committed:
                self._apply(entry, now)
            compact_bytes = max(self.compact_bytes, self._snapshot_bytes) * self._stagger
            if effects.committed and self._logged_bytes > compact_bytes and not self._compacting:
                self._compact(effects.committed[-1].index)
            rerouted = self._follow_role(now)
            for number in effects.reads if self._stand_in else ():
                self._requests.confirmed(number, now)
            if not (effects.committed or rerouted):
                backlog = self._requests.backlog
                backlog.log_full, backlog.gated = self._proposals.full, self._proposals.gated
                backlog.give_way(self._is_confirming(), now, self._give_way_s)
                return

    def _leave_office(self) -> None:
        self._drop_leader()
        self._stand_in = self._remedy = None
        self._changing = False
        self._failures.ended()
        self._proposals.clear()

    def _compact(self, index: int) -> None:
        self._compacting, self._logged_bytes = (self.state, index), 0
        self._host.make_snapshot(lambda: self.release.encode(self.state))

    def _apply(self, entry: raft.Entry, now: LeaseTime) -> None:
        self._logged_bytes += len(entry.data) + 64
        self._applied_index = entry.index
        if not entry.data:
            return
        try:
            change = self._apply_entry(entry.data, now)
        except LOCAL_ERRORS:
            raise
        except Exception as error:
            # It fails on every controller, so their ledgers agree without it.
            self._changing = False
            self._fail(error)
            self._leave_out(entry, now)
            return
        self._contain(self._proposals.applied, entry.index)
        self._changing &= not isinstance(change, self.rules.exclusive)
        self._failures.ledger_changed(now)

    def _leave_out(self, failed: raft.Entry, now: LeaseTime) -> None:
        """Undo the part of an entry that was applied, by building the state again without it."""
        self._left_out.add((failed.term, failed.index))
        self._proposals.bar(failed.data, now)
        snapshot, entries = self.node.replay(failed.index)
        self._restore(snapshot)
        for entry in entries:
            if entry.data and (entry.term, entry.index) not in self._left_out:
                self._apply_entry(entry.data, now)

    def _follow_role(self, now: LeaseTime) -> bool:
        """Take office if elected. True if that may have caused more effects."""
        node = self.node
        role, term, led_by = node.role, node.term, node.leader
        if (role, term) != self._announced:
            self._announced = role, term
            self._host.log("role", role=role, term=term)
        if self._remedy in ("start afresh", "resign") and role == "leader":
            (node.resign if self._remedy == "resign" else node.stand_again)(now)
            self._leave_office()
            return True
        if self._stand_in is None and node.established and self._clock.compared:
            self._check_fitness()
            if self._fault:
                node.resign(now)
                return True
            self._take_office(now)
            return True
        ready = self.leader.ready if self.leader else False
        serving = led_by != self._name or ready or bool(self._stand_in and self._failures.lasting)
        route = (led_by, term) if led_by and serving else None
        if route == self._requests.route:
            return False
        self._requests.follow(route and LeaderTerm(*route), now)
        return True

    def _take_office(self, now: LeaseTime) -> None:
        tenure: Tenure[Change] = Tenure(
            self.node,
            self.state,
            self._timing,
            self._clock,
            self._host,
            self._append,
            lambda: self._failures.fault,
            self.checks,
            Calls(self.state, self._clock, self._append),
            lambda: self._applied_index,
        )
        self._term, self._stand_in = self.node.term, self._stand_in_for(tenure)
        if cause := self._failures.first:
            self._append(Noted(LEADER_FAILED, cause), THE_CLUSTER, lambda: None)
        self._failures.began(now)
        self._contain(self._govern, tenure, now)
