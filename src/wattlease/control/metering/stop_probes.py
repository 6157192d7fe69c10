"""Finding out what each job's stop gives: by pausing it once, and again from its real slices."""

from dataclasses import dataclass
from random import Random

import numpy as np

from wattlease.control.arrays import LONG_AGO, NEVER, Floats, Ints, Mask, enough, fitting
from wattlease.control.decisions import Decisions
from wattlease.control.metering.tries import Tries
from wattlease.control.power.measurable import measurable, readable, resume_steps_w
from wattlease.control.ramp.desk import RampDesk
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.estimator import JUST_RAISED
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.ripple import SLOTS, Pulses
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.entries import StopsMeasured
from wattlease.ledger.stops import Samples, StopSample, stop_kind
from wattlease.model import slice_gaps
from wattlease.model.leases import Phase
from wattlease.model.tasks import MeasureStop, StopMeasured
from wattlease.model.timing import LeaseTime

AT_ONCE = 1000
"""The most jobs that are paused for this together. Each has an agent read 20 times a second."""
SERVERS_FOR_EACH = 50
"""A very large site pauses one job for this many servers, which shortens its start by minutes."""
WATCHED_AT_ONCE = 64
"""Fewer of an event's slices are read together, since its orders need the agents' time."""
RETURN_S = 6.0
"""No more is paused for this than the ramp can bring back in this time."""
LOOK_S = 1.0
"""How often requests are repeated, and what has been found so far is logged."""
NOTICE_S = 0.3
"""A job's agent is asked this long before the pause, so that it sees the stop begin."""
ANSWER_S = 14.0
"""An answer takes up to 10 s from the stop, and may have to be asked for again."""
ROOM_S = 4.0
"""Slices wait this long for raises to give back the ramp's room. Then fewer are chosen."""
NEARLY_ALL = 0.9
"""Of the ramp's room. Jobs that are starting always have a little of it."""
SHARED_AGAIN_S = 1800.0
"""A shared server's tenants change, so its stop is measured again about this often."""


@dataclass
class StopQuestion:
    job: int
    kind: str
    task: MeasureStop
    paused: Ints
    """The servers that are paused for it. There are none if an event is slicing it anyway."""
    pause_at: LeaseTime
    until: LeaseTime
    sliced: bool
    slow: bool
    """Its pause waits for the end of a long step, so no other job waits for it."""


class StopProber:
    def __init__(
        self,
        allocations: Allocations,
        grants: Grants,
        ramp: RampDesk,
        decisions: Decisions,
        rng: Random,
    ) -> None:
        self._allocations, self._grants, self._ramp = allocations, grants, ramp
        self._decisions, self._rng = decisions, Random(rng.getrandbits(64))
        self._open: dict[int, StopQuestion] = {}
        """By the server that is asked."""
        self._batch: dict[int, StopQuestion] = {}
        """The sliced jobs of one try. Their slices even each other out, so all stay paused until
        all are in the log, and the ramp can release them in balance."""
        self._resuming: dict[int, StopQuestion] = {}
        """Freezes that have been seen. Their answers are final once the jobs are back at work."""
        self._ripple_w = 0.0
        """While the batch waits to begin: the room that it needs in the ramp."""
        self._found: Samples = {}
        """What is not yet in the log."""
        self._tries = Tries(allocations.inventory.count)
        self._tried = allocations.token.copy()
        """By server: the instance that `_tries` is about."""
        self._again_at = np.full(allocations.inventory.count, NEVER)
        """By shared server. Until it has been measured again, its last figures count."""
        self._due = False
        self._looked_at, self._waited_since = LONG_AGO, NEVER
        self._limited = False
        self._passed_over: Mask = np.zeros(allocations.inventory.count, bool)
        self._paused_at = np.full(allocations.inventory.count, LONG_AGO)

    def under_long_limit(self, limited: bool, passed_over: Mask) -> None:
        """Such a limit pauses jobs of its own, and never uncaps those that are `passed_over`."""
        self._limited, self._passed_over = limited, passed_over

    @property
    def busy(self) -> bool:
        pausing = any(len(question.paused) for question in self._open.values())
        return self._due or pausing or bool(self._batch or self._resuming) or self._logging

    @property
    def _logging(self) -> bool:
        return bool(self._found) or self in self._decisions

    def pauses(self, now: LeaseTime) -> Mask:
        """The servers to pause now, whatever the plan says."""
        tokens = self._allocations.token
        paused = np.zeros(len(tokens), bool)
        for server, question in (self._open | self._batch).items():
            begun = now > question.pause_at and not (question.sliced and self._ripple_w)
            if begun and tokens[server] == question.task.token:
                paused[question.paused] = True
        return paused

    def tick(
        self, snapshot: SiteSnapshot, free: bool, starting: bool, spare_w: float, wait: bool
    ) -> None:
        """`starting`: jobs that have yet to show their draws are worth waiting for.

        `spare_w` is the most that the load may dip by.
        """
        now, allocations = snapshot.now, self._allocations
        self._tries.forget(self._tried != allocations.token)
        if snapshot.allocations.has_external:
            self._plan_repeats(now)
        self._tried = allocations.token.copy()
        for server, question in list(self._open.items()):
            if self._is_void(snapshot, server, question) or (question.slow and not free):
                del self._open[server]
        self._follow_resumes(snapshot)
        self._follow_batch(snapshot)
        if looks := now >= self._looked_at + LOOK_S:
            self._looked_at = now
            for server, question in (self._resuming | self._open).items():
                self._grants.give(server, question.task)
        if self._found and (looks or not self._open):
            self._log()
        if looks and (self._limited or not free) and not self._open:
            self._watch(snapshot)
        self._due = free and self._choose(snapshot, starting, spare_w, wait or self._logging)

    def answered(self, server: int, reply: StopMeasured) -> None:
        asked = self._open if server in self._open else self._resuming
        question = asked.get(server)
        if question is None or reply.challenge != question.task.challenge:
            return
        del asked[server]
        if (measure := reply.measure) is None or not measure.plausible:
            return
        if reply.awaits_resume:
            self._resuming[server] = question
            return
        job = self._allocations.ledger.state.jobs.get(question.job)
        if not len(question.paused) and job and job.stop:
            measure = measure.after(job.stop)
        if len(question.paused):
            self._again_at[server] = NEVER
        self._found.setdefault(question.kind, []).append(StopSample(question.job, measure))

    def _is_void(self, snapshot: SiteSnapshot, server: int, question: StopQuestion) -> bool:
        gone = self._allocations.token[server] != question.task.token
        return gone or not snapshot.staying[server] or snapshot.now > question.until

    def _follow_resumes(self, snapshot: SiteSnapshot) -> None:
        """The wait for the ramp does not count against an answer."""
        for server, question in list(self._resuming.items()):
            if snapshot.controlled[server] and not snapshot.running[server]:
                question.until = snapshot.now + ANSWER_S
            if self._is_void(snapshot, server, question):
                del self._resuming[server]

    def _plan_repeats(self, now: LeaseTime) -> None:
        """At scattered times, so that the site's load does not dip."""
        self._again_at[self._tried != self._allocations.token] = NEVER
        unplanned = (self._allocations.tenants_revision >= 0) & (self._again_at == NEVER)
        for server in np.flatnonzero(unplanned).tolist():
            self._again_at[server] = now + SHARED_AGAIN_S * self._rng.uniform(0.5, 1.5)

    def _log(self) -> None:
        if self not in self._decisions:
            self._decisions.decide(self, StopsMeasured(self._found, self._allocations.terms.stops))
            if self in self._decisions:
                self._found = {}

    def _follow_batch(self, snapshot: SiteSnapshot) -> None:
        """Raises that were ordered since it was chosen have to land before its slices begin."""
        now, asked = snapshot.now, self._batch.keys() & self._open.keys()
        needed_w = self._ripple_w
        if needed_w and needed_w <= self._ramp.room_for_slices_w(needed_w, now):
            self._ripple_w = 0.0
            for question in self._batch.values():
                self._tries.note(question.paused, now)
                question.until = now + ANSWER_S
        elif self._ripple_w and any(now > self._batch[x].pause_at + ROOM_S for x in asked):
            self._open = {x: self._open[x] for x in self._open.keys() - asked}
            asked = set()
        if not (asked or self._logging):
            self._batch, self._ripple_w = {}, 0.0

    def _watch(self, snapshot: SiteSnapshot) -> None:
        """A program can change, and an event's slices show that at no cost."""
        heads = snapshot.units.heads
        sliced = snapshot.draws.sliced[heads] & ~snapshot.run[heads]
        if (sliced := sliced & self._tries.rested(snapshot.now)[heads]).any():
            rows = np.flatnonzero(
                sliced & readable(snapshot) & _at_work(snapshot, snapshot.unhindered)
            )
            for row in rows[np.argsort(-snapshot.units.size[rows])][:WATCHED_AT_ONCE].tolist():
                self._ask(snapshot, row, pause=False)
                self._tries.note(heads[row], snapshot.now)

    def _choose(self, snapshot: SiteSnapshot, starting: bool, spare_w: float, wait: bool) -> bool:
        """Ask about as many jobs as there is room for. True if others are about to be ready."""
        allocations, units, now = snapshot.allocations, snapshot.units, snapshot.now
        heads = units.heads
        owed = units.pausable & snapshot.staying[heads]
        unknown = units.sum_parts(allocations.stops.unknown.astype(float)) > 0
        owed &= unknown | (self._again_at[heads] < now)
        owed &= units.duty < 1  # Such slices have no stop between them.
        if not (owed := owed & self._tries.allowed(now)[heads]).any():
            return False
        asked = self._open | self._batch
        owed[units.row[[x for x in asked | self._resuming if allocations.head[x] >= 0]]] = False
        steps_w = resume_steps_w(snapshot)
        room_w = self._ramp.sure_room_w(snapshot)
        owed &= measurable(snapshot, steps_w, room_w) & (steps_w <= spare_w)
        shown = snapshot.unhindered | (self._passed_over & _at_its_cap(snapshot))
        shown &= snapshot.run & snapshot.running & ~snapshot.turns.uncapped
        able = owed & _at_work(snapshot, shown)
        # While most of the ramp is taken, jobs are still coming up, and a pause would last long.
        if able.any() and not wait and self._ramp.free_for_slices_w(now) > room_w / 2:
            # The largest go first, since offers wait most for them.
            order = np.flatnonzero(able)[np.argsort(-steps_w[able], kind="stable")]
            if spare_w < NEVER:
                order = order[: 0 if asked else fitting(steps_w[order], spare_w)]
            self._try(snapshot, order, steps_w, room_w)
        return bool(able.any() or (starting and owed.any()))

    def _try(self, snapshot: SiteSnapshot, order: Ints, steps_w: Floats, room_w: float) -> None:
        allocations, units = self._allocations, snapshot.units
        sliced, slow = units.duty > 0, units.pause_s > RETURN_S
        stopped = units.tally(snapshot.controlled & ~snapshot.run) > 0
        stopped &= snapshot.phase[units.heads] == Phase.RUNNING
        asked = [x for x in self._open if allocations.head[x] >= 0]
        if self._limited:  # The jobs that it has paused are not on their way back.
            stopped &= self._paused_at[units.heads] > snapshot.now - ANSWER_S - RETURN_S
            asked = [x for x in asked if len(self._open[x].paused)]
        stopped[units.row[asked]] = True
        left_w = RETURN_S * room_w - float(steps_w[stopped & ~slow].sum())
        rows = order[slow[order]].tolist()
        if left_w > RETURN_S * room_w / 2:
            frozen = order[~(sliced | slow)[order]]
            frozen = frozen[: enough(steps_w[frozen], left_w)]
            rows, left_w = [*rows, *frozen.tolist()], left_w - float(steps_w[frozen].sum())
        for row in rows[: max(_at_once(snapshot) - len(self._open), 0)]:
            self._tries.note(self._ask(snapshot, row, pause=True), snapshot.now)
        # Slices that have yet to end have the room that new ones would need.
        if sliced[order].any() and left_w > 0 and not (self._batch or (stopped & sliced).any()):
            order = order[sliced[order]]
            if self._awaits_saves(snapshot, float(steps_w[order].sum()), room_w):
                return
            free_w = self._ramp.room_for_slices_w(float(steps_w[order[0]]), snapshot.now)
            rows, self._ripple_w = _even(snapshot, order, left_w, min(free_w, room_w))
            for row in rows:
                self._ask(snapshot, row, pause=True)

    def _awaits_saves(self, snapshot: SiteSnapshot, owed_w: float, room_w: float) -> bool:
        """Smoothed swings leave half of the ramp, and saves would take half of that again.

        A batch grows with the square of its room, so a long queue lets those saves end first.
        """
        now, wanted_w = snapshot.now, NEARLY_ALL * room_w
        crowded = len(snapshot.smoothed.servers) > 0 and owed_w > room_w
        if not crowded or now > self._waited_since + ROOM_S:
            self._waited_since = NEVER
            return False
        waits = self._ramp.room_for_slices_w(wanted_w, now) < wanted_w
        self._waited_since = min(self._waited_since, now) if waits else NEVER
        return waits

    def _ask(self, snapshot: SiteSnapshot, row: int, pause: bool) -> Ints:
        """Ask about each part of a unit. Returns the servers that are paused for it."""
        units, allocations = snapshot.units, self._allocations
        heads = [int(units.heads[row])]
        if units.parts is not units:
            heads = units.parts.heads[units.of_part == row].tolist()
        parts = (allocations.servers_of[int(allocations.number[head])] for head in heads)
        paused = np.array([server for part in parts for server in part if pause], int)
        self._paused_at[paused] = snapshot.now
        for head in heads:
            self._ask_part(snapshot, head, paused)
        return paused

    def _ask_part(self, snapshot: SiteSnapshot, head: int, paused: Ints) -> None:
        allocations, draws, now = self._allocations, snapshot.likely, snapshot.now
        pause, traits = bool(len(paused)), allocations.traits_on(head)
        job = int(allocations.number[head])
        servers = allocations.servers_of[job]
        server = self._rng.choice(servers)
        low_w, high_w = float(draws.low_w[server]), float(draws.high_w[server])
        # A share of too large a draw would read too small, once the true draw has been learned.
        seen_w = float(snapshot.envelope.server_table.readings["want_w"][server])
        busy_w = min((low_w + high_w) / 2, seen_w or np.inf)
        if not snapshot.unhindered[server]:
            busy_w = min(busy_w, float(snapshot.cap_w[server]))
        token, challenge = int(allocations.token[head]), self._rng.getrandbits(63)
        workload = snapshot.inventory.site.workloads[allocations.workload[head]]
        pause_s, sliced = traits.pause_s, bool(traits.duty)
        self._open[server] = question = StopQuestion(
            job,
            stop_kind(workload.server_type, workload.name, sliced),
            MeasureStop(token, challenge, busy_w, min(low_w, busy_w)),
            paused,
            now + NOTICE_S,
            now + pause_s + ANSWER_S,
            sliced,
            slow=pause and pause_s > RETURN_S,
        )
        if pause and sliced:
            self._batch[server] = question
        self._grants.give(server, question.task)


def _at_once(snapshot: SiteSnapshot) -> int:
    return max(AT_ONCE, snapshot.inventory.count // SERVERS_FOR_EACH)


def _even(
    snapshot: SiteSnapshot, rows: Ints, most_w: float, room_w: float
) -> tuple[list[int], float]:
    """The first of these jobs whose slices together fit the ramp, and the room that they need.

    Any of them may turn out to give nothing, and so leave a gap. No choice of them can rise by more
    than the peak of them all. Many small jobs need less: each workload is even by itself, and there
    is room for the gaps that chance would leave within them, and for the one that a fault could.
    """
    rows, draws, units = rows[: 2 * _at_once(snapshot)], snapshot.draws, snapshot.units
    rated = draws.as_rated
    of_all = rated.pulses(units, snapshot.inventory.peak_w, snapshot.has_job)
    pulses = of_all[rows]
    workloads = snapshot.allocations.workload[units.heads[rows]]
    ripples_w = np.zeros((workloads.max() + 1, SLOTS))
    chosen: list[int] = []
    total_w = np.zeros(SLOTS)
    all_w = squares = needed_w = 0.0
    site, tallest_w = snapshot.inventory.site, (pulses.height_w / units.size[rows]).max()
    gap_w = max(float(tallest_w) * site.silent_budget - slice_gaps.excess_w(site), 0.0)
    for row, workload, height_w, each_w in zip(
        rows.tolist(), workloads, pulses.height_w.tolist(), pulses.each_w(), strict=True
    ):
        ripples_w[workload] += each_w
        uneven_w = float(np.ptp(ripples_w, axis=1).sum()) + (squares + height_w**2) ** 0.5
        pulse_w = each_w - each_w.min()
        with_it_w = min(float((total_w + pulse_w).max()), uneven_w + gap_w)
        if with_it_w > room_w:
            ripples_w[workload] -= each_w
            continue
        chosen.append(row)
        total_w += pulse_w
        all_w, squares, needed_w = all_w + height_w, squares + height_w**2, with_it_w
        if all_w >= most_w or len(chosen) >= _at_once(snapshot):
            break
    if not chosen:
        return [], 0.0
    count, lagging_w = _fit_if_late(snapshot, of_all, np.array(chosen), room_w)
    return chosen[:count], max(needed_w, lagging_w, 1.0)


def _fit_if_late(
    snapshot: SiteSnapshot, pulses: Pulses, rows: Ints, room_w: float
) -> tuple[int, float]:
    """How many of these fit though a lag stretches each slice over the next, and in what room."""
    count, workloads = len(rows), snapshot.allocations.workload[snapshot.units.heads[rows]]
    while count > 1:
        most_w = float(np.ptp(pulses[rows[:count]].widest_if_late_w(workloads[:count])))
        if most_w <= room_w:
            return count, most_w
        count -= max(count // 8, 1)
    return 1, 0.0


def _at_its_cap(snapshot: SiteSnapshot) -> Mask:
    """The servers whose jobs are known to want at least their caps."""
    return snapshot.verified & (snapshot.estimate_w > (1 - JUST_RAISED) * snapshot.cap_w)


def _at_work(snapshot: SiteSnapshot, shown: Mask) -> Mask:
    """The jobs whose readings would show a stop and nothing else, from a draw that is `shown`."""
    fit = snapshot.controlled & shown & snapshot.staying
    return snapshot.units.tally(~(fit & (snapshot.phase == Phase.RUNNING))) == 0
