"""Reads the events out of an `oadrDistributeEvent`."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from random import Random
from xml.etree.ElementTree import Element

from wattlease.adapters.openadr import signals
from wattlease.adapters.openadr.elements import (
    NEVER,
    Code,
    UnsupportedError,
    duration,
    find_all,
    instant,
    text_at,
)
from wattlease.adapters.openadr.settings import OpenAdrSettings
from wattlease.adapters.openadr.signals import Interval, SignalSpan, SignalStep
from wattlease.adapters.openadr.targets import Targets
from wattlease.model.names import composed
from wattlease.model.site import Site


@dataclass(frozen=True)
class Decision:
    opt_in: bool
    reason: str
    code: Code = Code.OK
    end: datetime = NEVER
    """For terms that cannot be promised: when the event ends, if that much can be read."""


@dataclass(frozen=True)
class DispatchTerms:
    issued: datetime
    ramp: timedelta
    span: SignalSpan
    steps: tuple[SignalStep, ...]
    hall: str | None = None
    delay: timedelta = timedelta(0)
    """Our random share of `startafter`. The span and the steps already include it."""
    rank: float = math.inf
    """The priority: 1 is the highest, and none is the lowest."""
    market: str = ""
    stated: datetime | None = None
    """The server's own date, where `issued` has been put later than that."""

    @property
    def end(self) -> datetime:
        return self.span.end

    def supersede(self, other: "DispatchTerms") -> bool:
        """Whether these terms replace the others where they overlap. If neither does, both hold."""
        if self.hall not in (None, other.hall):
            return False
        if self.rank != other.rank or self.rank == math.inf:
            return self.rank < other.rank
        return self.market != other.market and self.span.begin < other.span.begin


@dataclass(frozen=True)
class Dispatch:
    """One version of one of the grid's events."""

    id: str
    modification: int
    status: str
    wants_answer: bool
    terms: DispatchTerms | Decision
    """Or the optOut that says why they cannot be promised."""

    @property
    def over(self) -> bool:
        return self.status in ("cancelled", "completed")


class EventReader:
    def __init__(self, site: Site, settings: OpenAdrSettings, ven_id: str) -> None:
        self._settings = settings
        self._targets = Targets(site, settings, ven_id)
        self._seed = f"{settings.ven_name}/{site.name}"

    def read(self, message: Element) -> Iterator[Dispatch]:
        for wrapper in find_all(message, "oadrEvent"):
            (event,) = find_all(wrapper, "eiEvent")
            yield Dispatch(
                id=text_at(event, "eventDescriptor/eventID"),
                modification=int(text_at(event, "eventDescriptor/modificationNumber")),
                status=text_at(event, "eventDescriptor/eventStatus"),
                wants_answer=text_at(wrapper, "oadrResponseRequired") == "always",
                terms=self._terms_or_opt_out(event),
            )

    def _terms_or_opt_out(self, event: Element) -> DispatchTerms | Decision:
        try:
            return self._terms(event)
        except UnsupportedError as error:
            return Decision(False, str(error), error.code, self._end(event))
        except (ValueError, OverflowError) as error:
            reason = f"its times are outside the calendar: {error}"
            return Decision(False, reason, Code.INVALID_DATA, self._end(event))

    def _end(self, event: Element) -> datetime:
        try:
            (period,) = find_all(event, "eiActivePeriod/properties")
            span = signals.read_span(period)
            name = text_at(event, "eventDescriptor/eventID")
            return span.end + self._delay(name, period, span.begin)
        except (ValueError, OverflowError):
            return NEVER

    def _terms(self, event: Element) -> DispatchTerms:
        (descriptor,) = find_all(event, "eventDescriptor")
        (period,) = find_all(event, "eiActivePeriod/properties")
        market = self._market(descriptor)
        signal, hall = self._signal(event)
        span = signals.read_span(period)
        delay = self._delay(text_at(descriptor, "eventID"), period, span.begin)
        intervals = [_delayed(one, delay) for one in signals.read_intervals(signal, span)]
        relative = text_at(signal, "signalType") != "setpoint"
        baseline = self._baseline(event, hall, delay) if relative else []
        ramp = duration(text_at(period, "x-eiRampUp/duration"), span.begin)
        issued = text_at(descriptor, "modificationDateTime")
        return DispatchTerms(
            issued=instant(issued or text_at(descriptor, "createdDateTime")),
            ramp=ramp or timedelta(seconds=self._settings.ramp_up_s),
            span=SignalSpan(span.begin + delay, max(one.end for one in intervals)),
            steps=tuple(signals.read_steps(signal, intervals, baseline, self._settings)),
            hall=hall,
            delay=delay,
            rank=int(text_at(descriptor, "priority") or 0) or math.inf,
            market=market,
        )

    def _market(self, descriptor: Element) -> str:
        if text_at(descriptor, "testEvent") not in ("", "false"):
            raise UnsupportedError("it is a test event, and those shed nothing", Code.OK)
        market, ours = text_at(descriptor, "*/marketContext"), self._settings.market_contexts
        if ours and composed(market) not in map(composed, ours):
            raise UnsupportedError(f"this site is not in the market {market}", Code.TARGET_MISMATCH)
        return market

    def _signal(self, event: Element) -> tuple[Element, str | None]:
        """The signal to follow, and its hall. One may be meant for a class of device only."""
        hall = self._targets.hall(find_all(event, "eiTarget/*"))
        found = [
            signal
            for signal in find_all(event, "eiEventSignals/eiEventSignal")
            if text_at(signal, "signalName") == "LOAD_DISPATCH"
            and text_at(signal, "signalType") in signals.SIGNAL_TYPES
            and self._targets.include_us(find_all(signal, "eiTarget/*"))
        ]
        if len(found) != 1:
            types = ", ".join(signals.SIGNAL_TYPES)
            reason = f"it needs exactly one LOAD_DISPATCH signal for this site: {types}"
            raise UnsupportedError(reason, Code.SIGNAL_NOT_SUPPORTED)
        return found[0], self._targets.hall(find_all(found[0], "eiTarget/*")) or hall

    def _delay(self, event_id: str, period: Element, begin: datetime) -> timedelta:
        """Seeded by name, so that neither a modification nor a restart moves the event."""
        most = duration(text_at(period, "tolerance/tolerate/startafter"), begin)
        return max(most, timedelta(0)) * Random(f"{self._seed}/{event_id}").random()

    def _baseline(self, event: Element, hall: str | None, delay: timedelta) -> list[Interval]:
        """It keeps its own times, but its last value lasts for as long as we are delayed."""
        for node in find_all(event, "eiEventSignals/eiEventBaseline"):
            resources = find_all(node, "resourceID")
            if resources and not (
                self._targets.include_us(resources) and self._targets.hall(resources) == hall
            ):
                raise UnsupportedError("its baseline is for other resources than it is")
            *earlier, last = signals.read_baseline(node, self._settings)
            return [*earlier, last._replace(end=last.end + delay)]
        return []


def _delayed(interval: Interval, delay: timedelta) -> Interval:
    return interval._replace(begin=interval.begin + delay, end=interval.end + delay)
