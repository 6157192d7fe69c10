"""How much time a job is lent, and the note of it in the job's AdminComment.

The note is written by the request that raises the limit, so a restarted adapter neither lends twice
nor forgets. When the job runs freely again, it keeps the minutes that have passed and gives back
the rest.
"""

import math
import re
from typing import NamedTuple

from wattlease.adapters.slurm.holds import HoldSpan
from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.model.api import LOAN_LEAD_S, LOAN_SLACK_S

AHEAD_MIN = int(LOAN_SLACK_S / 60 / 2)
"""A loan has at least this to spare for each event, and is renewed by as much again."""
DRIFT_S = 30.0
"""A booking whose start seems to have moved by less has not."""
LONGEST_WARNING_MIN = 60
"""Slurm does not show how long before its limit a job has asked to be warned with `--signal`."""

_NOTE = re.compile(
    r" ?wattlease-lent=(\d+)min@(\d+)(,early)?(?:,to=(\d+))?(,unwarned)?(?:,first=(\d+))?"
)


class Loan(NamedTuple):
    minutes: int
    began: int
    early: bool = False
    """Made for a booked event in case the adapter is down by then. It has earned nothing yet."""
    unwarned: bool = False
    """The job has run freely under it, so it may have passed the time of its warning."""
    first: int = 0
    """When it really began, if `began` has been moved up past time in which nothing was lost."""

    def earned_min(self, since: float, now: float) -> int:
        elapsed_min = math.ceil((now - max(self.began, since)) / 60)
        return 0 if self.early else min(self.minutes, max(0, elapsed_min))

    def notice_min(self, own_min: float) -> float:
        """The time that the job must have left once this is taken back, to be warned in full."""
        return min(own_min, LONGEST_WARNING_MIN) if self.unwarned else 0.0

    def warned_end(self, own: HoldSpan, now: float) -> float:
        """The latest end that its warning could leave it, if this were taken back now."""
        notice_min = self.notice_min((own.until - own.since) / 60)
        return (
            min(now + 60 * (notice_min + 1), own.until + 60 * self.minutes) if notice_min else now
        )

    def covering(self, until: float, booked: list[HoldSpan], own_end: float) -> "Loan":
        """With time for an event that lasts until then, and for each booking that the job reaches.

        `own_end` is when its limit would end it with no loan.
        """
        needed_min = math.ceil((until - self.began) / 60) + AHEAD_MIN
        for span in sorted(booked):
            if span.until > until and span.since < own_end + 60 * (needed_min + AHEAD_MIN):
                lasts_s = span.until - max(span.since, until)
                needed_min += math.ceil(lasts_s / 60) + AHEAD_MIN
                until = span.until
        too_long = self.early and self.minutes > needed_min + 2 * AHEAD_MIN
        wrong = needed_min > self.minutes or too_long
        return self._replace(minutes=needed_min + AHEAD_MIN) if wrong else self


class UpcomingEvents(NamedTuple):
    """The spans of the events, on our own clock."""

    now: float
    in_force: HoldSpan | None
    booked: list[HoldSpan]
    watched_since: float
    """Since then we have seen every job that was slowed."""
    begun: list[HoldSpan]
    """Each that is in force, and the latest of those that are over."""

    @classmethod
    def of(cls, spans: list[HoldSpan], watched_since: float, now: float) -> "UpcomingEvents":
        begun = [span for span in spans if span.since <= now]
        live = [span for span in begun if now < span.until]
        in_force = HoldSpan(min(live).since, max(span.until for span in live)) if live else None
        booked = [span for span in spans if now < span.since]
        return cls(now, in_force, booked, watched_since, begun)

    def in_events_s(self, since: float) -> float:
        """How much of the time since then lay in an event, or in the ramp back after one."""
        total_s = 0.0
        for span in sorted(self.begun):
            until = min(span.until + 60 * AHEAD_MIN, self.now)
            total_s += max(until - max(span.since, since), 0)
            since = max(since, until)
        return total_s


def loan_of(job: QueueEntry) -> Loan | None:
    note = _NOTE.search(job.admin_comment)
    if note is None:
        return None
    return Loan(
        int(note[1]), int(note[2]), bool(note[3]), bool(note[3] or note[5]), int(note[6] or 0)
    )


def lent_min(job: QueueEntry) -> int:
    """How much of its limit is ours. If somebody has set another limit since, none is."""
    note = _NOTE.search(job.admin_comment)
    return int(note[1]) if note and note[4] in (None, str(job.limit_min)) else 0


def noted(job: QueueEntry, loan: Loan | None, limit_min: int | None) -> str:
    comment = _NOTE.sub("", job.admin_comment)
    if loan is None:
        return comment
    details = ",early" * loan.early + (f",to={limit_min}" if limit_min else "")
    details += ",unwarned" * (loan.unwarned and not loan.early)
    details += f",first={loan.first}" * bool(loan.first)
    return f"{comment} wattlease-lent={loan.minutes}min@{loan.began}{details}".lstrip()


def as_it_stands(loan: Loan | None, own_end: float, upcoming: UpcomingEvents) -> Loan | None:
    """While we did not watch, the job may have been slowed in every event.

    Between events it lost no more than the minutes that no event accounts for. The loan's beginning
    is moved up by the rest of that time, or what was lent for a booking would count as used.
    """
    if loan is None or (first := loan.first or loan.began) >= upcoming.watched_since:
        return loan
    now, in_force = upcoming.now, upcoming.in_force
    in_events = Loan(0, int(now - upcoming.in_events_s(first)))
    until = in_force.until if in_force else now
    accounted_min = in_events.covering(until, upcoming.booked, own_end).minutes - AHEAD_MIN
    began = in_events.began - 60 * max(loan.minutes - accounted_min, 0)
    for_events = loan.early or any(
        span.since - LOAN_LEAD_S <= first < span.until for span in upcoming.begun
    )
    if for_events and began > loan.began + 60:
        loan = loan._replace(began=began, first=first)
    return loan._replace(early=False)


def wanted_loan(
    loan: Loan | None, own: HoldSpan, slowed_since: float | None, upcoming: UpcomingEvents
) -> Loan | None:
    """For a job that has this loan, and without it would run for the span `own`."""
    now, in_force = upcoming.now, upcoming.in_force
    until = in_force.until if in_force else now
    if loan and not loan.early and (in_force or slowed_since is not None):
        return loan.covering(until, upcoming.booked, own.until)
    if slowed_since is not None:
        began = max(in_force.since if in_force else slowed_since, own.since)
        first = Loan(loan.minutes if loan else 0, int(began), False, bool(loan))
        return first.covering(until, upcoming.booked, own.until)
    own_end = own.until + 60 * (loan.earned_min(own.since, now) if loan else 0)
    if loan and in_force and loan.began < until and now < own_end:
        return loan.covering(until, upcoming.booked, own_end)
    # What it kept for its warning could take it into the next booking, to be lent for that again.
    kept_end = max(own_end, loan.warned_end(own, now)) if loan else own_end
    following = min(upcoming.booked, default=None)
    if following is None or following.since >= kept_end:
        return None
    if not (loan and loan.early and abs(loan.began - following.since) < DRIFT_S):
        loan = Loan(0, int(following.since), early=True, unwarned=True)
    return loan.covering(following.until, upcoming.booked, own_end)
