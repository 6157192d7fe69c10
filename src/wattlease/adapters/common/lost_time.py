"""The time that a scheduler's jobs have lost to us, and have yet to be given."""

import math
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple, Protocol

from wattlease.adapters.common.ports import ClusterApi, HoldSpan
from wattlease.adapters.common.registry import external_jobs
from wattlease.model.api import LOAN_LEAD_S, lent_from
from wattlease.model.views import EventView, JobView, Status

LEAST_OVERTIME_S = 300.0
"""How long a job must be able to run past its limit, if we are to slow it. It then outlives a
takeover, which needs seconds."""
PASSING_S = 30.0
"""Outside an event, less is a job's ordinary ramp up or the measuring of its stop: no loan."""
GAP_POLLS = 5
"""A takeover leaves a gap of these and some seconds. After one that is `PASSING_S` longer, every
job counts as slowed in it. Overtime covers what a shorter one hides."""
LATE_PASS_S = 5.0
"""A pass that is this much later than its poll may have missed a short slowing."""
KEPT_SPANS = 60
"""Of a job's latest short slowings. Each takes a poll or more, and only a minute is asked for."""
AHEAD_S = 300.0
"""An event is lent this far ahead, to spare the scheduler requests. Nothing is taken back."""
RAMP_BACK_S = 60.0
"""Jobs that nobody watched are taken to have been slowed for this long after an event."""


class Borrower(Protocol):
    """A running job."""

    @property
    def id(self) -> str: ...

    @property
    def whole(self) -> str:
        """Jobs that have the same wait for one another."""

    @property
    def nodes(self) -> tuple[str, ...]: ...


class Debt(NamedTuple):
    minutes: int
    until: int
    """What the job has been paid up to once it has those minutes."""


def event_spans(status: Status, now: float) -> list[HoldSpan]:
    """Of the events that have begun to slow jobs, on our own clock."""
    spans = []
    for event in status.events:
        since, until = _span(event, status, now)
        if event.state == "shedding" and since - LOAN_LEAD_S <= now:
            since = min(since, now)
        if event.targets and since <= now:
            spans.append(HoldSpan(since, until))
    return spans


def accepted_spans(status: Status, now: float) -> list[HoldSpan]:
    """Of the events that are booked or in force, on our own clock."""
    spans = (_span(event, status, now) for event in status.events if event.targets)
    return sorted(span for span in spans if max(span.since, now) < span.until)


def _span(event: EventView, status: Status, now: float) -> HoldSpan:
    due = min((target.since for target in event.targets), default=event.due)
    times = lent_from(event.start, due), event.end
    return HoldSpan(*(now + (at - status.at).total_seconds() for at in times))


def event_in_force(events: list[HoldSpan], now: float) -> HoldSpan | None:
    live = [span for span in events if now < span.until]
    return HoldSpan(min(live).since, max(span.until for span in live)) if live else None


def has_standing_limit(status: Status) -> bool:
    """One may slow a job again and again for a few seconds, and each of those times is lent."""
    taken = (each.latest for each in status.standing_limits if each.state == "standing")
    return any(latest and latest.limit_mw is not None for latest in taken)


class LostTime:
    def __init__(self, watched_at: float, poll_s: float) -> None:
        self._watched_at = watched_at
        """Up to then, all that was lost has been paid or is in `_spans`."""
        self._gap_s = GAP_POLLS * poll_s + PASSING_S
        self._spans: dict[str, list[HoldSpan]] = {}
        self._slowed_since: dict[str, float] = {}
        self.paused: set[str] = set()
        """The servers of the jobs that the leader was pausing, when it was last asked."""
        self._began_at, self._late_s = watched_at, poll_s + LATE_PASS_S
        self._passing: dict[str, list[HoldSpan]] = {}
        """By job id: when it was slowed, or not watched, too briefly for a loan."""

    @property
    def settled_at(self) -> float:
        """Another adapter need not look further back than this."""
        return min([self._watched_at, *(min(spans).since for spans in self._spans.values())])

    def ask(
        self,
        cluster: ClusterApi,
        prefix: str,
        jobs: Sequence[Borrower],
        unregistered: set[str],
        now: float,
    ) -> Status:
        """Find out from the leader which jobs it slows, and note what they lose."""
        status = cluster.status()
        affected = external_jobs(cluster, prefix, affected=True) if jobs else []
        pausing = (job for job in affected if job.action in ("pausing", "paused"))
        self.paused = {server for job in pausing for server in job.servers}
        events = event_spans(status, now)
        # An event caps the servers of jobs that the cluster has not been told of.
        limited = bool(event_in_force(events, now)) or has_standing_limit(status)
        capped = unregistered if limited else set()
        self._watch(now, jobs, events, affected, capped, limited)
        return status

    def _watch(
        self,
        now: float,
        jobs: Sequence[Borrower],
        events: list[HoldSpan],
        affected: list[JobView],
        capped: set[str],
        limited: bool,
    ) -> None:
        """`affected` are the jobs that the leader slows, and `capped` more servers that it caps."""
        last = self._watched_at
        if now - last > self._gap_s:
            during = (HoldSpan(since, min(until + RAMP_BACK_S, now)) for since, until in events)
            unseen = [HoldSpan(max(since, last), until) for since, until in during if last < until]
            self.add((job.id for job in jobs), *unseen, self._unwatched(now))
            last = now
        event = event_in_force(events, now)
        until = min(event.until, last + AHEAD_S) if event else now + 1
        self._note_slowed(affected, capped, last)
        slowed = self._slowed(jobs, limited, now)
        for id, since in slowed.items():
            self.add([id], HoldSpan(max(since, event.since) if event else since, until))
        self._note_passing(jobs, slowed, HoldSpan(last, now))
        self._watched_at = now

    def unlent_s(self, id: str, since: float) -> float:
        """What a job may have lost from then on, in spells too short for a loan.

        An earlier adapter left no record of those, so all of its time counts.
        """
        spans = [HoldSpan(since, self._began_at), *self._passing.get(id, ())]
        return sum(max(span.until - max(span.since, since), 0) for span in spans)

    def _note_passing(self, jobs: Sequence[Borrower], lent: Collection[str], new: HoldSpan) -> None:
        ids = {job.id for job in jobs}
        self._passing = {id: spans for id, spans in self._passing.items() if id in ids}
        if new.until - new.since <= self._late_s:
            ids = set(self._slowed(jobs, True, new.until))
        for id in ids.difference(lent):
            spans = self._passing.get(id, [])
            since = spans.pop().since if spans and spans[-1].until == new.since else new.since
            self._passing[id] = [*spans, HoldSpan(since, new.until)][-KEPT_SPANS:]

    def guess(self, now: float, jobs: Sequence[Borrower]) -> None:
        """With no leader, leases lapse and pauses last, so any job may be losing time."""
        if now - self._watched_at > self._gap_s:
            self.add((job.id for job in jobs), self._unwatched(now))
            self._watched_at = now

    def debt(self, id: str, paid_until: float, now: float) -> Debt | None:
        """What is due now to a job or step that has been paid up to that moment."""
        lost_s = self.unpaid_s(id, paid_until, math.inf)
        until = max([paid_until, *(span.until for span in self._spans.get(id, ()))])
        if paid_until > now or lost_s < 1:  # Notes hold whole seconds.
            return None
        minutes = math.ceil(math.floor(lost_s) / 60)
        return Debt(minutes, math.ceil(until + 60 * minutes - lost_s))

    def unpaid_s(self, id: str, paid_until: float, now: float) -> float:
        """What a job has lost by now, and has not been lent."""
        lost_s, until = 0.0, paid_until
        for span in sorted(self._spans.get(id, ())):
            lost_s += max(min(span.until, now) - max(span.since, until), 0)
            until = max(until, span.until)
        return lost_s

    def keep_only(self, paid_until: dict[str, float], now: float) -> None:
        """Forget all but what these jobs have lost since they were last paid."""
        self._spans = {
            id: [HoldSpan(max(since, at), until) for since, until in spans if until > at]
            for id, spans in self._spans.items()
            if self.debt(id, at := paid_until.get(id, math.inf), now)
        }

    def _unwatched(self, now: float) -> HoldSpan:
        """A longer gap is past what overtime covers, and a day's would take jobs into bookings."""
        return HoldSpan(max(self._watched_at, now - LEAST_OVERTIME_S), now)

    def add(self, ids: Iterable[str], *spans: HoldSpan) -> None:
        for id in ids:
            own = self._spans.setdefault(id, [])
            for new in spans:
                if own and own[-1].since <= new.since <= own[-1].until:
                    own[-1] = HoldSpan(own[-1].since, max(own[-1].until, new.until))
                else:
                    own.append(new)

    def _note_slowed(self, affected: list[JobView], capped: Collection[str], last: float) -> None:
        nodes = {*capped, *(node for job in affected for node in job.servers)}
        self._slowed_since = {node: self._slowed_since.get(node, last) for node in nodes}

    def _slowed(self, jobs: Sequence[Borrower], in_event: bool, now: float) -> dict[str, float]:
        """Since when, by job id. A job waits for its slowest node, and so do its components."""
        since = {x: at for x, at in self._slowed_since.items() if in_event or now - at >= PASSING_S}
        began: dict[str, float] = {}
        for job in jobs:
            for node in since.keys() & job.nodes:
                began[job.whole] = min(began.get(job.whole, now), since[node])
        return {job.id: began[job.whole] for job in jobs if job.whole in began}
