"""Holds the starts that could run into an event, and lets granted jobs through one by one."""

import math
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor, wait

from wattlease.adapters.common.ports import HoldSpan, LogPort, Needed
from wattlease.adapters.common.registry import Registered
from wattlease.adapters.slurm.admission import QueueAdmission
from wattlease.adapters.slurm.availability import NodeAvailability
from wattlease.adapters.slurm.gate import ReservationGate, is_let_in
from wattlease.adapters.slurm.grants import StartGrants
from wattlease.adapters.slurm.holds import (
    LINGER_S,
    PLACE_PREFIX,
    STAIR_PREFIX,
    NodeHold,
    Reserver,
    bounded,
    is_hold,
    is_place,
    is_stair,
)
from wattlease.adapters.slurm.ports import OUR_PREFIX, QueueEntry, Slurm, SlurmReservation
from wattlease.adapters.slurm.stairs import stairs
from wattlease.adapters.slurm.suspension import Suspensions
from wattlease.adapters.slurm.turns import Turns
from wattlease.adapters.slurm.view import SlurmView
from wattlease.control.ramp_limit import has_minute_limit
from wattlease.model.site import Site

QUEUE_WAIT_S = 1.0
"""A longer reading of the queue goes on beside later passes, and so delays no report or loan."""
IDLE_S = 15.0
"""With no hold, the queue is still read this often, for granted jobs that have been requeued."""


class BacklogRelease:
    """After an event the hold stays on, so that the waiting jobs come in within the ramp limit.

    Only real starts keep it on, and only until they could have filled the site.
    """

    def __init__(self, servers: int) -> None:
        self._servers = servers
        self._until: float | None = None
        self._let_in = 0

    def begin(self, now: float) -> None:
        self._until, self._let_in = now + LINGER_S, 0

    def resume(self, holds: list[SlurmReservation], now: float) -> None:
        """A new adapter takes over a hold that is in force, or is ending in steps."""
        if self._until is None:
            self._until = now + LINGER_S * any(hold.in_force(now) for hold in holds)

    def count(self, nodes_started: int, now: float) -> None:
        self._let_in += nodes_started
        if nodes_started and self.waits(now) and self._let_in < self._servers:
            self._until = now + LINGER_S

    def end(self) -> None:
        self._until = 0.0

    def waits(self, now: float) -> bool:
        return now < (self._until or 0.0)


class Starts:
    def __init__(
        self, site: Site, slurm: Slurm, gate: ReservationGate, grants: StartGrants, log: LogPort
    ) -> None:
        self._site = site
        self._slurm = slurm
        self._log = log
        self._holds = Reserver(slurm, log, OUR_PREFIX)
        self._places = Reserver(slurm, log, PLACE_PREFIX)
        self._stairs = Reserver(slurm, log, STAIR_PREFIX)
        self._needed = Needed(0.0, [], [])
        self._servers: frozenset[str] = frozenset()
        self._opened: set[str] = set()
        self._gate = gate
        self._grants = grants
        self._turns = Turns()
        self._backlog = BacklogRelease(len(site.servers))
        self._reader = ThreadPoolExecutor(1, thread_name_prefix="queue")
        self._reading: Future[list[QueueEntry]] | None = None
        self.in_event = False
        """An event is near or in force, or a reserve is armed."""
        self._shedding = False
        self.next_at = math.inf
        """When the first span that an event needs begins."""
        self._suspensions: Suspensions
        self._idle_at = -math.inf
        """When last no hold was on, and no waiting job was left altered."""

    @property
    def starting(self) -> Collection[str]:
        """The handles of the jobs that have been given nodes."""
        return self._turns.open.keys()

    def close_nodes(self, view: SlurmView) -> None:
        """With no answer from the leader the holds stay as they are, but no node stays open.

        Under a limit on a minute's rise every start needs a grant, so that hold is renewed.
        """
        if self._opened:
            self._hold(self._needed, set(), view)
        elif has_minute_limit(self._site):
            self._renew(view)

    def _renew(self, view: SlurmView) -> None:
        now = view.now
        in_force = [each for each in view.reservations if each.in_force(now)]
        holds = list(filter(is_hold, in_force))
        if all(hold.ends_at < now + LINGER_S for hold in holds):
            claims = [NodeHold(self._read_servers(), HoldSpan(now, now + LINGER_S))]
            self._holds.keep(claims, holds, now)
            self._stairs.keep(stairs(claims, self._site), list(filter(is_stair, in_force)), now)

    def hold(self, needed: Needed, view: SlurmView) -> list[SlurmReservation]:
        started = {job.handle for job in view.jobs}
        return self._hold(needed, self._turns.opened_nodes(started, view.now), view)

    def _hold(self, needed: Needed, opened: set[str], view: SlurmView) -> list[SlurmReservation]:
        now, made, spans = view.now, list(filter(is_hold, view.reservations)), needed.spans
        steps, self._needed = list(filter(is_stair, view.reservations)), needed
        in_event = any(span.since <= now for span in spans)
        self._shedding = any(span.since <= now for span in needed.events)
        self.next_at = min(spans).since - view.policy.overrun_s if spans else math.inf
        if in_event != self.in_event:
            self.in_event = in_event
            self._turns.forget_refusals()
        self._backlog.resume(made + steps, now)
        if self._shedding:
            self._backlog.begin(now)
        # A job outlasts its limit, and one that is preempted runs on for its grace time.
        early_s = view.policy.overrun_s + view.policy.longest_grace_s
        padded = [HoldSpan(max(since - early_s, now), until) for since, until in spans]
        padded += [HoldSpan(now, now)] * self._backlog.waits(now)
        self._suspensions = Suspensions(view, spans)
        padded += self._suspensions.holds()
        nodes = self._servers = self._read_servers() if padded else frozenset()
        claims = [NodeHold(nodes, span) for span in bounded(padded)]
        self._opened |= opened
        holds = self._holds.keep(claims, made, now, opened)
        self._stairs.keep(stairs(claims, self._site), steps, now, opened)
        self._opened = opened
        return holds

    def admit(self, holds: list[SlurmReservation], registered: Registered, view: SlurmView) -> None:
        if 0 <= view.now - self._idle_at < IDLE_S and not holds and self._reading is None:
            return
        now, pending = view.now, self._pending(view)
        if pending is None:
            return
        self._backlog.count(self._turns.review(pending, now), now)
        let_in = list(filter(is_let_in, pending))
        for job in let_in:
            if not holds or job.handle not in self._turns.open:
                self._gate.take_back(job, view)
        holding = self._backlog.waits(now)
        self._grants.begin_pass(holding, registered.sound, now)
        # Under a minute's limit the hold never ends, so it is no sign of an event.
        keeps_apart = bool(self._grants.unjoinable) if has_minute_limit(self._site) else holding
        availability = NodeAvailability(self._slurm.nodes(), view)
        admission = QueueAdmission(
            view,
            holds,
            self._servers,
            self._slurm,
            registered,
            holding,
            keeps_apart,
            availability,
            self._suspensions,
            self._turns,
            self._grants,
            self._gate,
            self._log,
        )
        admission.walk(pending if holds else [])
        self._places.keep(admission.places, list(filter(is_place, view.reservations)), now)
        if not (self._shedding or let_in or self._turns.open or admission.refused):
            self._backlog.end()
        self._idle_at = -math.inf if holds or let_in else now

    def _pending(self, view: SlurmView) -> list[QueueEntry] | None:
        """None until it has been read. Only `admit` changes waiting jobs, so it stays true."""
        reading = self._reading = self._reading or self._reader.submit(self._slurm.pending)
        if not wait([reading], QUEUE_WAIT_S).done:
            return None
        self._reading = None
        started = {job.handle for job in view.jobs + view.waiting}
        return [job for job in reading.result() if job.handle not in started]

    def _read_servers(self) -> frozenset[str]:
        names = (node.name for node in self._slurm.nodes())
        return frozenset(name for name in names if name in self._site.index_of)
