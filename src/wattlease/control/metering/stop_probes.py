"""Finding out what stops give: by pausing a few jobs for some seconds, and from real slices."""

from collections import Counter
from dataclasses import dataclass
from math import ceil
from random import Random

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask
from wattlease.control.decisions import Decisions
from wattlease.control.fleet.allocations import Allocations
from wattlease.control.fleet.grants import Grants
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.fleet.stop_profiles import FIRST_FORMAT, LARGER, StopProfiles
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.governor import Governor
from wattlease.control.power.ramp import SUSTAINED
from wattlease.ledger.entries import StopsMeasured
from wattlease.ledger.stops import Samples, StopSample
from wattlease.model.leases import Phase
from wattlease.model.site import SILENT_SHARE, TARGET_SLACK
from wattlease.model.stop_curves import StopMeasure
from wattlease.model.tasks import MeasureStop, StopMeasured
from wattlease.model.timing import LeaseTime

FIRST_SAMPLE = 8
"""How many jobs of a new kind are tried at once, if the ramp has room for them."""
ENOUGH = 4
"""It is logged, and so offered, with this many samples and no `LARGER` job left to try."""
GANG_TRIES = 3
ROUTINE_S = 600.0
ROUTINE_SHARE = 0.01
"""That often, jobs that draw this share of the site's power are tried: 0.01% of its throughput."""
AT_ONCE = 64
"""The most jobs that are measured together."""
LOOK_S = 1.0
"""How often jobs are looked for, and requests repeated."""
NOTICE_S = 0.3
"""A job's agent is asked this long before the pause, so that it sees the stop begin."""
ANSWER_S = 14.0
"""An answer takes up to 10 s from the stop, and may have to be asked for again."""
CLEAR_S = 60.0
"""No job is paused for this within this time of an event's start."""
LEAST_SPAN = 10
"""A job that draws under this many of its meter's deviations above idle would show only noise."""


@dataclass
class StopQuestion:
    job: int
    kind: int
    task: MeasureStop
    paused: Ints
    """The servers that are paused for it. There are none if an event is slicing it anyway."""
    asked_at: LeaseTime
    until: LeaseTime
    slow: bool
    """Its pause waits for the end of a step, which can take minutes. Other kinds do not wait."""


class StopProber:
    def __init__(
        self,
        allocations: Allocations,
        grants: Grants,
        commitments: Commitments,
        governor: Governor,
        decisions: Decisions,
        rng: Random,
        now: LeaseTime,
    ) -> None:
        self._allocations, self._grants = allocations, grants
        self._commitments, self._governor = commitments, governor
        self._decisions, self._rng = decisions, Random(rng.getrandbits(64))
        self._open: dict[int, StopQuestion] = {}
        """By the server that is asked."""
        self._found: dict[int, list[StopSample]] = {}
        """By kind: what is not yet in the log."""
        self._tried_at = np.full(allocations.inventory.count, LONG_AGO)
        """By the first server of a job."""
        self._failures: Counter[int] = Counter()
        self._stood_for = {*allocations.servers_of, *allocations.interrupted}
        """The jobs that a sample has been drawn from."""
        self._drawn_newcomers: set[int] = set()
        self._newcomers_at = now
        """No more are drawn before this, so that a small site's short jobs are not all paused."""
        self._due = False
        self._seen_token = 0
        """Later instances have started since it last looked for jobs to try."""
        self._looked_at, self._routine_at = LONG_AGO, now + ROUTINE_S

    @property
    def busy(self) -> bool:
        """Whether jobs are paused for this, or may be about to be, or offers await the result."""
        if self._due or any(len(question.paused) for question in self._open.values()):
            return True
        allocations = self._allocations
        if allocations.ledger.state.format < FIRST_FORMAT:
            return False
        heads = allocations.gangs.heads
        unknown = self._stops.unknown & allocations.pausable[heads]
        unlogged = bool(self._found) or self in self._decisions
        return bool((unknown & (unlogged | (allocations.token[heads] > self._seen_token))).any())

    @property
    def _stops(self) -> StopProfiles:
        return self._allocations.stops

    def pauses(self, now: LeaseTime) -> Mask:
        """The servers to pause now, whatever the plan says."""
        tokens = self._allocations.token
        paused = np.zeros(len(tokens), bool)
        for server, question in self._open.items():
            if tokens[server] == question.task.token and now > question.asked_at + NOTICE_S:
                paused[question.paused] = True
        return paused

    def tick(self, snapshot: FleetSnapshot) -> None:
        now = snapshot.now
        if now < self._looked_at + LOOK_S or self._allocations.ledger.state.format < FIRST_FORMAT:
            return
        self._looked_at, self._seen_token = now, self._allocations.ledger.state.last_token
        for server, question in list(self._open.items()):
            if now > question.until or self._allocations.token[server] != question.task.token:
                self._drop(server)
        if all(each.slow for each in self._open.values()) and self not in self._decisions:
            self._choose(snapshot)
        for server, question in self._open.items():
            self._grants.give(server, question.task)

    def _drop(self, server: int) -> None:
        """Slices that ended before they were read, as a last leader's probe does, tell nothing."""
        question = self._open.pop(server)
        if len(question.paused):
            self._failed(question)
        else:
            self._tried_at[self._allocations.head[server]] = LONG_AGO

    def _failed(self, question: StopQuestion) -> None:
        """Another job can stand in for a small one, but not for a gang."""
        self._failures[question.kind] += 1
        if len(question.paused) > 1 and self._failures[question.kind] < GANG_TRIES:
            self._tried_at[question.paused] = LONG_AGO

    def answered(self, server: int, reply: StopMeasured) -> None:
        question = self._open.get(server)
        if question is None or reply.challenge != question.task.challenge:
            return
        del self._open[server]
        if (measure := reply.measure) is None or not measure.plausible:
            self._failed(question)
            return
        if not len(question.paused):
            # Fans have wound down by now, which they will not have at an event's deadline.
            left = max(measure.left, self._stops.usual(question.kind).left)
            measure = StopMeasure(measure.lag_s, left, measure.overrun_s)
        self._found.setdefault(question.kind, []).append(StopSample(question.job, measure))

    def _choose(self, snapshot: FleetSnapshot) -> None:
        now, heads, kinds = snapshot.now, snapshot.gangs.heads, self._stops.kinds
        fresh = self._allocations.pausable[heads] & (self._tried_at[heads] < now - ROUTINE_S)
        if (sliced := fresh & (self._allocations.duty[heads] > 0) & ~snapshot.run[heads]).any():
            self._watch(snapshot, sliced & _steady(snapshot))
        hopeless = [kind for kind, count in self._failures.items() if count >= FIRST_SAMPLE]
        asked = [question.kind for question in self._open.values()]
        owed = self._stops.unknown | self._newcomers(snapshot, fresh & ~self._stops.own)
        new = fresh & owed & ~np.isin(kinds, hopeless + asked)
        self._due, unfinished = False, set()
        if (new.any() or now >= self._routine_at) and not self._event_is_close(now):
            steps_w = snapshot.gangs.sum(snapshot.draws.high_w - snapshot.draws.rest_w)
            room_w = self._governor.sure_ramp_w(snapshot) / SUSTAINED
            fits = fresh & _within_ramp(snapshot, steps_w, room_w) & ~_lone(snapshot, steps_w)
            able = fits & _steady(snapshot) & (snapshot.gangs.tally(~snapshot.run) == 0)
            wanted = self._wanted(able & new, ~fresh, steps_w)
            # A job that has just started will be tried as soon as its own draw is known.
            unread = snapshot.gangs.tally(~(snapshot.controlled & snapshot.measured)) > 0
            starting = new & unread & (now < self._governor.raised_at + ANSWER_S)
            resuming = new & (snapshot.gangs.tally(snapshot.controlled & ~snapshot.run) > 0)
            soon = fits & (starting | resuming) & (snapshot.gangs.size > 1)
            unfinished = set(kinds[wanted | self._wanted(soon, ~fresh, steps_w)].tolist())
            self._due = bool(unfinished or starting.any())
            # Raises in flight, and slices that have yet to end, have the ramp that these need.
            slicing = (snapshot.draws.sliced & snapshot.controlled & ~snapshot.run).any()
            if now > self._governor.raised_at + snapshot.ratings.cap_settle_s and not slicing:
                if wanted.any():
                    self._try_new(snapshot, wanted, steps_w, room_w)
                elif now >= self._routine_at and not unfinished:
                    self._try_routine(snapshot, able, steps_w, room_w)
        self._log(unfinished | set(asked))

    def _newcomers(self, snapshot: FleetSnapshot, untried: Mask) -> Mask:
        """A sample of the jobs that came after their kind's, once they exceed the fault budget.

        It has their share of the kind's samples, so that the earlier jobs do not outvote them.
        """
        allocations, kinds, size = self._allocations, self._stops.kinds, snapshot.gangs.size
        numbers, servers = allocations.number[snapshot.gangs.heads], snapshot.inventory.count
        self._stood_for.update(numbers[self._stops.unknown].tolist())
        self._stood_for &= allocations.servers_of.keys() | allocations.interrupted.keys()
        new = untried & ~np.isin(numbers, list(self._stood_for))
        many = new.sum() >= FIRST_SAMPLE and size[new].sum() > SILENT_SHARE * servers
        if many and snapshot.now >= self._newcomers_at:
            rows = []
            for kind in np.unique(kinds[new]).tolist():
                its = kinds == kind
                share = size[its & new].sum() / size[its].sum()
                count = max(FIRST_SAMPLE, ceil(share * len(self._stops.samples[kind])))
                rows += self._drawn(its & new, size)[:count]
            self._stood_for.update(numbers[new].tolist())
            self._drawn_newcomers.update(numbers[rows].tolist())
            self._newcomers_at = snapshot.now + ROUTINE_S * size[rows].sum() / servers
        self._drawn_newcomers &= set(numbers[untried].tolist())
        return np.isin(numbers, list(self._drawn_newcomers))

    def _event_is_close(self, now: LeaseTime) -> bool:
        """A probe would lower the load from which a booked drop is owed."""
        return any(limit.start < now + CLEAR_S for limit in self._commitments.near)

    def _try_routine(
        self, snapshot: FleetSnapshot, jobs: Mask, steps_w: Floats, room_w: float
    ) -> None:
        self._routine_at = snapshot.now + ROUTINE_S
        self._failures.clear()
        room_w = min(room_w, ROUTINE_SHARE * float(snapshot.top_w.sum()))
        self._try(snapshot, self._drawn(jobs & ~self._stops.own, steps_w), steps_w, room_w)

    def _watch(self, snapshot: FleetSnapshot, jobs: Mask) -> None:
        for row in self._drawn(jobs, snapshot.gangs.size):
            self._ask(snapshot, row, pause=False)

    def _try_new(self, snapshot: FleetSnapshot, jobs: Mask, steps_w: Floats, room_w: float) -> None:
        """Take the kinds in turn, so that each has its share of the room."""
        kinds = self._stops.kinds
        turns = [
            (turn, row)
            for kind in np.unique(kinds[jobs]).tolist()
            for turn, row in enumerate(self._first_sample(jobs & (kinds == kind), steps_w))
        ]
        self._try(snapshot, [row for _, row in sorted(turns)], steps_w, room_w)

    def _first_sample(self, jobs: Mask, steps_w: Floats) -> list[int]:
        """A mistake about the largest would cost the most, so it is never left to chance."""
        drawn, largest = self._drawn(jobs, steps_w), int(np.argmax(steps_w * jobs))
        return [largest, *(row for row in drawn if row != largest)][:FIRST_SAMPLE]

    def _wanted(self, jobs: Mask, tried: Mask, steps_w: Floats) -> Mask:
        """Those of these jobs that their kind's first sample still needs."""
        wanted, kinds = jobs.copy(), self._stops.kinds
        for kind in (kind for kind, found in self._found.items() if len(found) >= ENOUGH):
            its = kinds == kind
            wanted &= ~its | (steps_w > LARGER * steps_w[its & tried].max(initial=0))
        return wanted

    def _try(
        self, snapshot: FleetSnapshot, rows: list[int], steps_w: Floats, room_w: float
    ) -> None:
        """Pause the first of these jobs, and as many more as there is room for."""
        count = 0
        for row in rows:
            if count == 0 or (steps_w[row] <= room_w and count < AT_ONCE):
                room_w, count = room_w - steps_w[row], count + 1
                self._ask(snapshot, row, pause=True)

    def _drawn(self, jobs: Mask, weights: Floats) -> list[int]:
        """At random, by size: the cheapest jobs need not run the same program as the rest."""
        rows = np.flatnonzero(jobs).tolist()
        return sorted(rows, key=lambda row: self._rng.expovariate(float(weights[row])))[:AT_ONCE]

    def _ask(self, snapshot: FleetSnapshot, row: int, pause: bool) -> None:
        allocations, draws, now = self._allocations, snapshot.likely, snapshot.now
        head = int(snapshot.gangs.heads[row])
        job = int(allocations.number[head])
        servers = allocations.servers_of[job]
        server = self._rng.choice(servers)
        low_w, high_w = float(draws.low_w[server]), float(draws.high_w[server])
        # A share of too large a draw would read too small, once the true draw has been learned.
        seen_w = float(snapshot.envelope.fleet.readings["want_w"][server])
        busy_w = min((low_w + high_w) / 2, seen_w or np.inf)
        token, challenge = int(allocations.token[head]), self._rng.getrandbits(63)
        self._tried_at[head] = now
        self._open[server] = StopQuestion(
            job,
            int(self._stops.kinds[row]),
            MeasureStop(token, challenge, busy_w, min(low_w, busy_w)),
            np.array(servers * pause, int),
            now,
            now + float(allocations.pause_s[head]) + ANSWER_S,
            slow=pause and bool(allocations.pause_s[head]),
        )

    def _log(self, unfinished: set[int]) -> None:
        """A new kind waits for the rest of its sample, since offers rest on the spread."""
        ready = [kind for kind in self._found if kind not in unfinished]
        samples: Samples = {self._stops.names[kind]: self._found.pop(kind) for kind in ready}
        if samples:
            self._decisions.decide(self, StopsMeasured(samples))


def _within_ramp(snapshot: FleetSnapshot, steps_w: Floats, room_w: float) -> Mask:
    """A slice rises all at once. A frozen job comes back a server at a time, at its lowest cap."""
    inventory, heads = snapshot.inventory, snapshot.gangs.heads
    resume_w = inventory.min_cap_w[heads] - inventory.idle_w[heads]
    sliced = snapshot.allocations.duty[heads] > 0
    return np.where(sliced, steps_w <= room_w, resume_w <= inventory.site.ramp_mw_per_s * 1e6)


def _lone(snapshot: FleetSnapshot, steps_w: Floats) -> Mask:
    """A large job with no other to fill the gaps between its slices. They could meet no target."""
    sliced = snapshot.allocations.duty[snapshot.gangs.heads] > 0
    return sliced & (sliced.sum() == 1) & (steps_w > TARGET_SLACK * snapshot.top_w.sum())


def _steady(snapshot: FleetSnapshot) -> Mask:
    """The jobs whose readings would show a stop and nothing else."""
    draws, noise = snapshot.likely, snapshot.ratings.meter_noise
    fit = snapshot.controlled & snapshot.measured & snapshot.staying
    fit &= snapshot.phase == Phase.RUNNING
    fit &= draws.low_w - draws.rest_w > LEAST_SPAN * noise * draws.low_w
    return snapshot.gangs.tally(~fit) == 0
