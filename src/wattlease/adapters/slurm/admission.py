"""One walk down the queue, which gives jobs their turns in the order of Slurm's priorities.

Slurm takes a job that a hold blocks for one that starts after the hold, and keeps no nodes for it.
So we reserve the nodes that will be free first, and its backfill then works around that place.
"""

import re
from collections.abc import Hashable
from dataclasses import dataclass, field

from wattlease.adapters.slurm.availability import NodeAvailability
from wattlease.adapters.slurm.gate import ReservationGate, is_let_in
from wattlease.adapters.slurm.grants import StartGrants
from wattlease.adapters.slurm.holds import NodeHold, is_place
from wattlease.adapters.slurm.ports import QueueEntry, SlurmReservation
from wattlease.adapters.slurm.turns import Turn, Turns
from wattlease.adapters.slurm.view import SlurmView

TURNS_PER_PASS = 50
SHAPES_PER_PASS = 200
"""How many kinds of job may fail to start before the rest of the queue is left for later."""
MAX_PLACES = 16

# Any other reason, such as a dependency or a user's hold, is not ours to lift.
_WAITS_FOR_NODES = re.compile(
    "None|Resources|Priority|Reservation|ReqNodeNotAvail|Nodes required for job"
    "|Required nodes|.*topology"  # From 26.05, in place of `Resources`.
)


@dataclass
class QueueAdmission:
    view: SlurmView
    holds: list[SlurmReservation]
    freezable: set[str]
    holding: bool
    """An event is near, in force or being recovered from."""
    availability: NodeAvailability
    turns: Turns
    grants: StartGrants
    gate: ReservationGate
    places: list[NodeHold] = field(default_factory=list)
    """Those that Slurm has to be told of."""
    refused: bool = False
    _place_count: int = 0

    def walk(self, pending: list[QueueEntry]) -> None:
        for turn in self.turns.open.values():
            self.availability.take(turn.job, turn.nodes)
        most_turns = len(self.turns.open) + TURNS_PER_PASS
        stuck: set[Hashable] = set()
        for job in filter(self._waits, sorted(pending, key=self._rank)):
            if len(self.turns.open) >= most_turns or len(stuck) >= SHAPES_PER_PASS:
                break
            if job.shape in stuck or self.turns.sits_out(job):
                continue
            if not self._start(job):
                stuck.add(job.shape)

    def _rank(self, job: QueueEntry) -> tuple[float, ...]:
        """As Slurm's own scheduler sorts its queue."""
        return -self.view.policy.tier(job), -job.priority, *job.seniority

    def _waits(self, job: QueueEntry) -> bool:
        if is_let_in(job) or job.handle in self.turns.open:
            return False
        if job.reservation:
            own = self.view.reservation_named.get(job.reservation)
            if own is None or own.flags & {"MAINT", "OVERLAP"}:  # Our holds do not stop those.
                return False
            if not ("FLEX" in own.flags or own.in_force(self.view.now)):
                return False
        return job.priority > 0 and bool(_WAITS_FOR_NODES.match(job.reason))

    def _start(self, job: QueueEntry) -> bool:
        """False if the next job of its shape would come away with nothing."""
        now = self.view.now
        held = self._is_held(job, now)
        barred = self.availability.barred(job, now)
        nodes = self.availability.open_to(job, barred)
        if held and not job.exclusive and not self.freezable.isdisjoint(nodes):
            # A job that it joins can no longer be frozen, so it joins none unless it has to.
            others = self.availability.open_to(job, barred | self.freezable)
            if others or self.holding:
                barred, nodes = barred | self.freezable, others
        preempts = not nodes
        if preempts and not (nodes := self.availability.preemptible(job, barred)):
            return self._keep_place(job)
        if held and not self._is_granted(job, nodes, preempts):
            return (self.holding or self._has_place(nodes)) and self._keep_place(job)
        if held:
            self.gate.let_in(job, self.holds[-1].name, barred & self.availability.within_reach(job))
        self.turns.give(Turn(job, nodes[: job.node_count], now, held, preempts))
        self.availability.take(job, nodes[: job.node_count])
        return True

    def _is_held(self, job: QueueEntry, starts_by: float) -> bool:
        return any(hold.overlaps(self.view.now, starts_by + job.limit_s) for hold in self.holds)

    def _is_granted(self, job: QueueEntry, nodes: list[str], preempts: bool) -> bool:
        shares = preempts or not self.freezable.isdisjoint(nodes)
        question = self.grants.question(job, nodes, shares, self.view.policy)
        if question is not None and self.grants.granted(question, self.view.now):
            return True
        self.turns.refuse(job, self.view.now)
        self.refused |= question is not None
        return False

    def _has_place(self, nodes: list[str]) -> bool:
        places = filter(is_place, self.view.reservations)
        return any(place.nodes.issubset(nodes) for place in places)

    def _keep_place(self, job: QueueEntry) -> bool:
        if self._place_count >= MAX_PLACES or not self.turns.deserves_place(job, self.view.now):
            return False
        place = self.availability.keep_place(job)
        if place is None:
            return False
        self._place_count += 1
        if not self.holding and self._is_held(job, place.span.since):
            self.places.append(place)
        return True
