"""Reads events out of an `oadrDistributeEvent` that has passed openleadr's schema check.

It reads the XML, since openleadr's dictionaries turn the id `007` into 7, fail on `1.2.3`, and
leave out the unit of a signal that follows one without.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from xml.etree.ElementTree import Element

import msgspec

from wattlease.adapters.openadr.settings import Settings
from wattlease.model.site import Site

MAX_INTERVALS = 100
OPEN_ENDED = timedelta(days=7)
"""How long an interval of no duration lasts if it is never cancelled: the API's longest hold."""

_MW_PER = {"none": 1e-6, "k": 1e-3, "M": 1.0, "G": 1e3}
_SCALE_OF = {"W": "none", "kW": "k", "MW": "M"}


class UnsupportedError(ValueError):
    """The event asks for something that cannot be promised."""


@dataclass(frozen=True)
class Step:
    """An interval that asks for less power."""

    number: int
    begin: datetime
    end: datetime
    drop_mw: float | None
    limit_mw: float | None


@dataclass(frozen=True)
class Terms:
    issued: datetime
    ramp: timedelta
    hall: str | None
    steps: tuple[Step, ...]


@dataclass(frozen=True)
class Dispatch:
    """One version of one of the grid's events."""

    id: str
    modification: int
    status: str
    wants_answer: bool
    terms: Terms | str
    """Or why they cannot be promised."""

    @property
    def over(self) -> bool:
        return self.status in ("cancelled", "completed")


def _path(path: str) -> str:
    # The schema check has already held each name to its namespace.
    return "/".join(f"{{*}}{name}" for name in path.split("/"))


def find_all(node: Element, path: str) -> list[Element]:
    return node.findall(_path(path))


def text_at(node: Element, path: str) -> str:
    return node.findtext(_path(path), "").strip()


def read_events(message: Element, settings: Settings, site: Site) -> Iterator[Dispatch]:
    for wrapper in find_all(message, "oadrEvent"):
        (event,) = find_all(wrapper, "eiEvent")
        terms: Terms | str
        try:
            terms = _terms(event, settings, site)
        except (ValueError, OverflowError) as error:
            terms = str(error)
        yield Dispatch(
            id=text_at(event, "eventDescriptor/eventID"),
            modification=int(text_at(event, "eventDescriptor/modificationNumber")),
            status=text_at(event, "eventDescriptor/eventStatus"),
            wants_answer=text_at(wrapper, "oadrResponseRequired") == "always",
            terms=terms,
        )


def _terms(event: Element, settings: Settings, site: Site) -> Terms:
    if text_at(event, "eventDescriptor/testEvent") not in ("", "false"):
        raise UnsupportedError("it is a test event, and those shed nothing")
    (period,) = find_all(event, "eiActivePeriod/properties")
    issued = text_at(event, "eventDescriptor/modificationDateTime")
    ramp = _duration(text_at(period, "x-eiRampUp/duration"))
    return Terms(
        issued=_time(issued or text_at(event, "eventDescriptor/createdDateTime")),
        ramp=ramp or timedelta(seconds=settings.ramp_up_s),
        hall=_hall(event, site),
        steps=tuple(_steps(_signal(event), _time(text_at(period, "dtstart/date-time")), settings)),
    )


def _hall(event: Element, site: Site) -> str | None:
    named = {(node.text or "").strip() for node in find_all(event, "eiTarget/resourceID")}
    if not named or site.name in named:
        return None
    halls = named.intersection(site.halls)
    if len(halls) != 1:
        raise UnsupportedError(f"its resources {sorted(named)} are neither the site nor one hall")
    return halls.pop()


def _signal(event: Element) -> Element:
    signals = [
        signal
        for signal in find_all(event, "eiEventSignals/eiEventSignal")
        if text_at(signal, "signalName") == "LOAD_DISPATCH"
        and text_at(signal, "signalType") in ("delta", "setpoint")
    ]
    if len(signals) != 1:
        raise UnsupportedError("it needs exactly one LOAD_DISPATCH signal, delta or setpoint")
    return signals[0]


def _steps(signal: Element, begin: datetime, settings: Settings) -> Iterator[Step]:
    intervals = find_all(signal, "intervals/interval")
    if len(intervals) > MAX_INTERVALS:
        raise UnsupportedError(f"it has more than {MAX_INTERVALS} intervals")
    mw_per_unit = _mw_per_unit(signal, settings)
    for number, interval in enumerate(intervals, start=1):
        if stated := text_at(interval, "dtstart/date-time"):
            begin = _time(stated)
        length = _duration(text_at(interval, "duration/duration"))
        if length < timedelta(0) or (not length and number < len(intervals)):
            raise UnsupportedError(f"interval {number} has no length")
        end = begin + (length or OPEN_ENDED)
        value_mw = float(text_at(interval, "signalPayload/payloadFloat/value")) * mw_per_unit
        if not math.isfinite(value_mw):
            raise UnsupportedError(f"interval {number} has no finite value")
        if text_at(signal, "signalType") == "setpoint":
            yield Step(number, begin, end, drop_mw=None, limit_mw=value_mw)
        elif value_mw:
            yield Step(number, begin, end, drop_mw=_drop(value_mw, settings), limit_mw=None)
        begin = end


def _drop(delta_mw: float, settings: Settings) -> float:
    if (delta_mw > 0) != (settings.delta_sheds == "positive"):
        raise UnsupportedError(f"it asks for more load, given delta_sheds = {settings.delta_sheds}")
    return abs(delta_mw)


def _mw_per_unit(signal: Element, settings: Settings) -> float:
    if scale := text_at(signal, "powerReal/siScaleCode"):
        if scale not in _MW_PER:
            raise UnsupportedError(f"its scale {scale!r} is not one of {', '.join(_MW_PER)}")
        return _MW_PER[scale]
    if other := text_at(signal, "*/itemDescription"):
        raise UnsupportedError(f"it is in {other}, not in real power")
    if settings.unit is None:
        raise UnsupportedError("it states no unit, and [openadr] has no `unit` to assume")
    return _MW_PER[_SCALE_OF[settings.unit]]


def _duration(text: str) -> timedelta:
    # openleadr writes a duration of zero as a bare P.
    return timedelta(0) if text in ("", "P") else msgspec.convert(text, timedelta)


def _time(text: str) -> datetime:
    at = datetime.fromisoformat(text)
    if at.tzinfo is None:
        raise UnsupportedError(f"the time {text} has no zone")
    return at
