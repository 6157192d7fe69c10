"""One walk down the queue, which gives jobs their turns in the order of Slurm's priorities.

Slurm takes a job that a hold blocks for one that starts after the hold, and keeps no nodes for it.
So we reserve the nodes that will be free first, and its backfill then works around that place.
"""

import re
from collections.abc import Hashable
from dataclasses import dataclass, field

from msgspec.structs import replace

from wattlease.adapters.common.ports import LogPort
from wattlease.adapters.common.registry import Registered
from wattlease.adapters.slurm.availability import NodeAvailability
from wattlease.adapters.slurm.gate import ReservationGate, is_let_in
from wattlease.adapters.slurm.grants import StartGrants
from wattlease.adapters.slurm.holds import NodeHold, is_place
from wattlease.adapters.slurm.ports import QueueEntry, Slurm, SlurmReservation, nodes_of
from wattlease.adapters.slurm.suspension import Suspensions
from wattlease.adapters.slurm.turns import TURN_S, Turn, Turns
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
    servers: frozenset[str]
    slurm: Slurm
    registered: Registered
    holding: bool
    """An event is near, in force or being recovered from."""
    keeps_apart: bool
    """No job may join one that can be sliced, which might have to be thawed for that."""
    availability: NodeAvailability
    suspensions: Suspensions
    turns: Turns
    grants: StartGrants
    gate: ReservationGate
    log: LogPort
    places: list[NodeHold] = field(default_factory=list)
    """Those that Slurm has to be told of."""
    refused: bool = False
    _place_count: int = 0
    _halted: bool = False
    """A job waits for those before it to start. Later grants would keep it waiting for ever."""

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
            try:
                started = self._start(job)
            except (ArithmeticError, LookupError, ValueError) as error:
                # Users choose a job's figures, and one that we did not foresee must stop no other.
                self.turns.pass_over(job, self.view.now)
                self.log("job_passed_over", slurm_job=job.handle, why=repr(error))
                continue
            if not started:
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
        if job.priority <= 0 or not _WAITS_FOR_NODES.match(job.reason):
            return False
        return self.availability.may_use_any(job, self.servers)

    def _start(self, job: QueueEntry) -> bool:
        """False if the next job of its shape would come away with nothing."""
        now, sliceable = self.view.now, self.registered.sliceable
        held = self._is_held(job, now)
        barred = self.availability.barred(job, now) | (self._forbidden(job) if held else set())
        pushed = self.suspensions.pushed_by(job) if held else []
        if pushed and self._is_movable(job) and self._start_by_pushing(job, pushed, barred):
            return True
        barred |= nodes_of(pushed)
        if held and not job.exclusive:
            barred |= self._apart(job, barred)
        nodes = self.availability.open_to(job, barred)
        if held and not job.exclusive and not sliceable.isdisjoint(nodes):
            # A job that it joins may no longer be sliced, so it joins none unless it has to.
            others = self.availability.open_to(job, barred | sliceable)
            if others or self.keeps_apart:
                barred, nodes = barred | sliceable, others
        preempts = not nodes
        if preempts and not (nodes := self.availability.preemptible(job, barred)):
            return (held and self._start_in_magnet(job, nodes_of(pushed))) or self._keep_place(job)
        if held and (self._halted or self.grants.must_see_others_start(job, self.view)):
            self.refused = self._halted = True
            return self._wait(job, nodes)
        if held and not self._is_movable(job):
            return self._open_nodes(job, nodes, preempts) or self._wait(job, nodes)
        if held:
            bounds = self._granted_bounds(job, nodes, barred, preempts)
            if bounds is None:
                return self._wait(job, nodes)
            if not self._let_in(job, bounds & self.availability.within_reach(job)):
                return True
            nodes = [node for node in nodes if node not in bounds]
        self.turns.give(Turn(job, nodes[: job.node_count], now, held, preempts))
        self.availability.take(job, nodes[: job.node_count])
        return True

    def _apart(self, job: QueueEntry, barred: set[str]) -> set[str]:
        """The nodes from which full speed would spread, if it can start without them."""
        spreading = self.grants.full_speed.spreads_on(job, self.view)
        closed = self.registered.sliceable if self.keeps_apart else set()
        fits = spreading and self.availability.open_to(job, barred | spreading | closed)
        return spreading if fits else set()

    def _wait(self, job: QueueEntry, nodes: list[str]) -> bool:
        return (self.holding or self._has_place(nodes)) and self._keep_place(job)

    def _let_in(self, job: QueueEntry, barred: set[str]) -> bool:
        if not (moved := self.gate.let_in(job, self.holds[-1].name, barred)):
            self.turns.immovable.add(job.handle)
            self.refused = True
        return moved

    def _is_movable(self, job: QueueEntry) -> bool:
        """A job can be in only one reservation, and may need more of its own than whole nodes."""
        own = self.view.reservation_named.get(job.reservation)
        needs_own = own and (own.licences or "ANY_NODES" in own.flags or not own.whole_nodes)
        return not needs_own and job.handle not in self.turns.immovable

    def _start_in_magnet(self, job: QueueEntry, barred: set[str]) -> bool:
        """Slurm draws a job that names no reservation into a `MAGNETIC` one that it may use."""
        now = self.view.now
        for each in () if job.reservation else self.view.reservations:
            if "MAGNETIC" in each.flags and each.in_force(now):
                drawn = replace(job, reservation=each.name)
                closed = barred | self.availability.barred(drawn, now) | self._forbidden(job)
                if nodes := self.availability.open_to(job, closed):
                    return self._open_nodes(job, nodes, False)
        return False

    def _few(self, job: QueueEntry, nodes: list[str], preempts: bool) -> list[str]:
        return nodes[: job.node_count] if preempts else self.availability.fewest(job, nodes)

    def _open_nodes(self, job: QueueEntry, nodes: list[str], preempts: bool) -> bool:
        """Take nodes out of the holds for one turn, and leave the job as it is."""
        few = self._few(job, nodes, preempts)
        if not self.grants.granted_nodes(job, few, self.view):
            self.turns.refuse(job, self.view.now)
            self.refused = True
            return False
        self.turns.give(Turn(job, few, self.view.now, True, preempts, opened=True))
        self.availability.take(job, few)
        return True

    def _start_by_pushing(
        self, job: QueueEntry, pushed: list[QueueEntry], barred: set[str]
    ) -> bool:
        """If it has no other nodes, ask for its victims too, as jobs that end so much later."""
        availability, now, sparing = self.availability, self.view.now, barred | nodes_of(pushed)
        if availability.open_to(job, sparing) or availability.preemptible(job, sparing):
            return False
        nodes = availability.preemptible(job, barred)
        staying = nodes_of([x for x in self.view.jobs if not self.view.policy.may_preempt(job, x)])
        nodes.sort(key=lambda node: (node not in job.required, node in staying, node in sparing))
        chosen = set(nodes[: job.node_count])
        victims = [victim for victim in pushed if not chosen.isdisjoint(victim.nodes)]
        if not victims:
            return False
        left_s = max(min(victim.ends_at - now, victim.limit_s) for victim in victims)
        taken = nodes_of(victims) | chosen
        question = self.grants.question_on(job, taken, True, self.view)
        if question is None or not self.grants.granted(
            job, question._replace(pause="never", for_s=question.for_s + left_s), now
        ):
            return False
        if self._let_in(job, availability.within_reach(job) - chosen):
            self.turns.give(Turn(job, sorted(chosen), now, True, True))
            availability.take(job, chosen)
        return True

    def _is_held(self, job: QueueEntry, starts_by: float) -> bool:
        return any(hold.overlaps(self.view.now, starts_by + job.limit_s) for hold in self.holds)

    def _forbidden(self, job: QueueEntry) -> set[str]:
        """Where it could not be registered, or would leave a victim that an event may not slow."""
        now = self.view.now
        near = any(hold.overlaps(now, now + TURN_S) for hold in self.holds)
        return self.registered.blocked | (self.availability.graced(job) if near else set())

    def _granted_bounds(
        self, job: QueueEntry, nodes: list[str], barred: set[str], preempts: bool
    ) -> set[str] | None:
        """The nodes that it must keep off for its grant to be true. None if it is refused."""
        now, grants = self.view.now, self.grants
        shares = preempts or not self.registered.sliceable.isdisjoint(nodes)
        # Slurm may use any node that is not barred, and puts a task on any CPU that is idle.
        barred = barred | grants.of_other_types(nodes)
        joins = False
        if not (shares or job.exclusive):
            empty = [node for node in nodes if node not in self.view.free_at]
            if self.availability.suffice(job, empty):
                nodes, barred = empty, barred.union(self.view.free_at)
            else:
                shares, joins = True, self.availability.suffice(job, nodes)
        if self.keeps_apart and not (preempts or job.exclusive):
            barred |= self.registered.sliceable

        def granted(servers: int) -> bool:
            question = grants.question(job, nodes, servers, shares, self.view)
            return question is not None and grants.granted(job, question, now)

        least = grants.question(job, nodes, job.node_count, shares, self.view)
        spreading = grants.full_speed.spreads_on(job, self.view)
        if least is not None and (joins or not spreading.isdisjoint(nodes)):
            few = self._few(job, nodes, preempts)
            if (exact := grants.question_on(job, few, shares, self.view)) and grants.granted(
                job, exact, now
            ):
                return self.availability.within_reach(job) - set(few)
        elif least is not None and grants.is_worth_asking(least, now):
            possible = self.availability.ever_open_to(job, barred)
            most = int(min(self._most_nodes(job), len(possible)))
            if granted(most):
                # A node that is full now may have room for it by the time that Slurm looks.
                return barred if job.exclusive else barred | spreading
            few = nodes if preempts else self.availability.fewest(job, nodes)
            # A job that gave a range takes the most that it can, which is its owner's choice.
            if len(few) < most and job.most_nodes <= job.node_count and granted(len(few)):
                return self.availability.within_reach(job) - set(few)
        self.turns.refuse(job, now)
        self.refused |= least is not None
        return None

    def _most_nodes(self, job: QueueEntry) -> float:
        most = max(job.node_count, job.most_nodes)
        unsure = most == job.node_count and (job.cpus > most or job.gres)
        return max(self.slurm.most_nodes(job), most) if unsure else most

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
        ours = place.nodes & self.servers
        if ours and not self.holding and self._is_held(job, place.span.since):
            self.places.append(place._replace(nodes=ours))
        return True
