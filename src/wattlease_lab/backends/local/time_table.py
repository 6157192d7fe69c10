"""Where a drill's time went: each stage beside its limit, and what each role did meanwhile."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from wattlease.model.timeline import Timeline
from wattlease_lab.backends.local.sampler import TICK_S
from wattlease_lab.backends.local.timing import Sampled, Timed
from wattlease_lab.checks.figures import RETURNED_SHARE, EventFigures
from wattlease_lab.record import DrillRecord, EventSent, Floats, StatusRead
from wattlease_lab.scenario.schema import Scenario

LEAST_TICKS = 10
"""The split between computing and the kernel is taken over a span that has at least so many."""


class TimeRecords(NamedTuple):
    sampled: Sequence[Sampled]
    timed: Sequence[Timed]


class RoleTime(Struct):
    """Shares of a span, as the mean over a role's processes. They add up to 1."""

    role: str
    processes: int
    since_s: float
    until_s: float
    computing: float
    kernel: float
    disk: float
    queued: float
    """Waiting for a core."""
    idle: float


class AnswerLimit(Struct):
    """The least that an answer could take here, by the quickest of each that the run has seen."""

    round_trips: int
    round_trip_s: float
    commit_s: float
    sending_s: float
    """What each relay spent in the kernel, from the first orders until 90% had confirmed."""

    @property
    def total_s(self) -> float:
        return self.round_trips * self.round_trip_s + self.commit_s + self.sending_s


class EventTime(Struct):
    """Its times count from when the client sent the request, but the timeline's from its own."""

    id: str
    received_s: float
    timeline: Timeline
    roles: list[RoleTime]
    answer_limit: AnswerLimit
    reach_limit_s: float | None
    """The rated time of the quickest lever."""
    return_limit_s: float | None
    """95% of the drop, at the ramp limit."""


class RequestTimes(Struct):
    count: int
    typical_s: float
    slowest_s: float
    """The 99th percentile, which of fewer than 100 is the slowest."""


class TimeTable(Struct):
    events: list[EventTime]
    answers: RequestTimes | None
    status_reads: RequestTimes | None


def time_table(
    scenario: Scenario, record: DrillRecord, figures: Sequence[EventFigures], seen: TimeRecords
) -> TimeTable:
    sent_s = {line.id: line.t_s for line in record.lines(EventSent)}
    timed = {each.id: each for each in seen.timed}
    quickest_s = _quickest_s([each.timeline for each in timed.values()])
    events = []
    for event in figures:
        if its := timed.get(event.id):
            roles = list(_roles(its, sent_s[event.id], event.answer_s, seen.sampled))
            limits = _answer_limit(its.timeline, roles, *quickest_s), *_limits_s(scenario, event)
            events.append(
                EventTime(event.id, its.t_s - sent_s[event.id], its.timeline, roles, *limits)
            )
    reads_s = [read.t_s - read.sent_s for read in record.lines(StatusRead)]
    return TimeTable(events, _requests([x.answer_s for x in figures]), _requests(reads_s))


def _requests(took_s: list[float]) -> RequestTimes | None:
    if not took_s:
        return None
    slowest_s = np.quantile(took_s, 0.99, method="higher")
    return RequestTimes(len(took_s), float(np.median(took_s)), float(slowest_s))


def _quickest_s(timelines: list[Timeline]) -> tuple[float, float]:
    """A round trip to a quorum, and a write to the leader's disk."""
    trips_s = (x.waits_s["quorum"] for x in timelines if x.waits_s and "quorum" in x.waits_s)
    commits_s = (x.stored_s - (x.confirmed_s or x.judged_s) for x in timelines if x.stored_s)
    return min(trips_s, default=0.0), min(commits_s, default=0.0)


def _answer_limit(
    timeline: Timeline, roles: list[RoleTime], round_trip_s: float, commit_s: float
) -> AnswerLimit:
    """The trips are the client's, the quorum's and the log's, and one to servers that confirm."""
    confirms = timeline.confirmed_s is not None and timeline.ordered_s is not None
    relays = (x for x in roles if x.role == "relay" and confirms)
    sending_s = sum(x.kernel * (x.until_s - x.since_s) for x in relays)
    return AnswerLimit(3 + confirms, round_trip_s, commit_s, sending_s)


def _limits_s(scenario: Scenario, event: EventFigures) -> tuple[float | None, float | None]:
    if event.target_mw is None:
        return None, None
    drop_mw, physics = max(event.baseline_mw - event.target_mw, 0.0), scenario.physics
    return_s = RETURNED_SHARE * drop_mw / scenario.site.ramp_mw_per_s
    return min(physics.pause_settle_s, physics.cap_settle_s), return_s


def _roles(
    timed: Timed, sent_s: float, answer_s: float, sampled: Sequence[Sampled]
) -> Iterator[RoleTime]:
    """Controllers and stores for the whole answer, and the rest until 90% of servers confirmed.

    If that is not known, it is until enough had.
    """
    timeline, roles = timed.timeline, ("relay", "agent", "store")
    groups = {"leader": [x for x in sampled if x.group == timeline.leader]}
    groups["follower"] = [x for x in sampled if x.group not in (timeline.leader, *roles)]
    groups |= {role: [x for x in sampled if x.group == role] for role in roles}
    answer = trip = sent_s, sent_s + answer_s
    if timeline.ordered_s is not None:
        most_s = timeline.servers and timeline.servers.most_s
        until_s = most_s or timeline.confirmed_s or timeline.ordered_s
        trip = timed.t_s + timeline.ordered_s, timed.t_s + until_s
    for role, its in groups.items():
        since_s, until_s = trip if role in ("relay", "agent") else answer
        covering = [x for x in its if x.t_s <= since_s < until_s <= x.t_s + x.offsets_s[-1]]
        if not covering:
            continue
        weights = [each.processes for each in covering]
        shares = np.average([_shares(x, since_s, until_s) for x in covering], 0, weights).tolist()
        if role == "leader":  # A sync is too short for the samples, and the leader has timed it.
            shares[2] = (timeline.waits_s or {}).get("disk", 0.0) / answer_s
        span_s = since_s - sent_s, until_s - sent_s
        yield RoleTime(role, sum(weights), *span_s, *_whole(*shares))


def _whole(computing: float, kernel: float, disk: float, queued: float) -> Iterable[float]:
    """With the idle share. A thread may wait for a disk while the main one works."""
    active = max(computing + kernel + queued, 1.0)
    computing, kernel, queued = computing / active, kernel / active, queued / active
    rest = max(1 - computing - kernel - queued, 0.0)
    return computing, kernel, min(disk, rest), queued, rest - min(disk, rest)


def _shares(sampled: Sampled, since_s: float, until_s: float) -> list[float]:
    t_s = sampled.t_s + np.array(sampled.offsets_s)
    on_core_s, queued_s, user_s, kernel_s, on_disk = np.array(list(map(astuple, sampled.counts))).T

    def rise(counted: Floats, wider_s: float = 0.0) -> float:
        first, last = np.interp([since_s - wider_s, until_s + wider_s], t_s, counted)
        return float(last - first)

    wider_s, span_s = 0.0, until_s - since_s
    while rise(user_s + kernel_s, wider_s) * sampled.processes < LEAST_TICKS * TICK_S:
        if wider_s > sampled.offsets_s[-1]:
            break
        wider_s = 2 * wider_s + TICK_S
    in_kernel = rise(kernel_s, wider_s) / (rise(user_s + kernel_s, wider_s) or 1.0)
    disk_s = np.cumsum(on_disk * np.diff(t_s, prepend=t_s[0]))
    times_s = np.array([1 - in_kernel, in_kernel]) * rise(on_core_s)
    return [each_s / span_s for each_s in (*times_s, rise(disk_s), rise(queued_s))]
