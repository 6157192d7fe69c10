"""One request for reports, and the samples that serve it.

openleadr's own schedule is a cron rule, which is right only for divisors of a minute or an hour.
"""

import asyncio
import math
from collections.abc import AsyncIterator
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import NamedTuple
from xml.etree.ElementTree import Element

from wattlease.adapters.openadr.elements import (
    UnsupportedError,
    duration,
    find_all,
    instant,
    text_at,
)
from wattlease.adapters.openadr.telemetry import POINTS, Telemetry
from wattlease.system import clock

REPORT_ID = "wattlease"
METADATA = "METADATA"
"""The profile's name for our offer of reports, which a server may ask for like a report."""
LONGEST_PERIOD = timedelta(hours=1)


class ReportSample(NamedTuple):
    point: str
    at: datetime
    watts: float


@dataclass(frozen=True)
class Subscription:
    points: tuple[str, ...]
    """None at all asks for the offer of reports."""
    sample_s: int
    report_s: int
    """Zero asks for one report."""
    begin: datetime
    """When reporting begins, or a single report is due."""
    length_s: float = math.inf
    """For how long reporting goes on, from `begin`."""

    @classmethod
    def read(cls, request: Element) -> "Subscription":
        """Raises `ValueError` or `OverflowError`."""
        (terms,), now = find_all(request, "reportSpecifier"), datetime.now(UTC)
        named = {text_at(payload, "rID") for payload in find_all(terms, "specifierPayload")}
        points = tuple(point.name for point in POINTS if point.name in named)
        if text_at(terms, "reportSpecifierID") == METADATA:
            points = ()
        elif text_at(terms, "reportSpecifierID") != REPORT_ID or not points:
            raise UnsupportedError("it asks for nothing that we offer")
        sample = duration(text_at(terms, "granularity/duration"), now)
        report = duration(text_at(terms, "reportBackDuration/duration"), now)
        if min(sample, report) < timedelta(0) or (points and sample > LONGEST_PERIOD):
            raise UnsupportedError("its period is not one that we offer")
        start = text_at(terms, "reportInterval/properties/dtstart/date-time")
        begin = instant(start) if start else now
        length = duration(text_at(terms, "reportInterval/properties/duration/duration"), begin)
        sample_s, report_s = int((sample or report).total_seconds()), int(report.total_seconds())
        return cls(points, sample_s, report_s, begin, length.total_seconds() or math.inf)

    async def reports(self, telemetry: Telemetry, held: list[ReportSample]) -> AsyncIterator[None]:
        """Adds samples to `held`, and yields whenever a report is due."""
        await asyncio.sleep(ahead_s := (self.begin - datetime.now(UTC)).total_seconds())
        if not self.report_s:
            held += await self.sample(telemetry)
            yield
            return
        began, sample_at, report_at = clock.now(), self.sample_s, self.report_s
        while (due_s := min(sample_at, report_at)) <= self.length_s + min(ahead_s, 0):
            await asyncio.sleep(began + due_s - clock.now())
            # Turns that a slow cluster made us miss are left out.
            past_s = max(due_s, math.floor(clock.now() - began))
            if sample_at <= past_s:
                held += await self.sample(telemetry)
                sample_at = _next_multiple(past_s, self.sample_s)
            if report_at <= past_s:
                report_at = _next_multiple(past_s, self.report_s)
                yield
        yield

    async def sample(self, telemetry: Telemetry) -> list[ReportSample]:
        readings = await telemetry.read()
        return [ReportSample(point, *readings[point]) for point in self.points if point in readings]


def _next_multiple(past_s: int, period_s: int) -> int:
    return (past_s // period_s + 1) * period_s
