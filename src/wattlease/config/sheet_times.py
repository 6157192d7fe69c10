"""Dates and times as spreadsheets write them. One that could mean two moments is an error."""

import re
from contextlib import suppress
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

MAX_LENGTH = 80
EXAMPLE = "2030-07-01 17:00"

_MOMENT = re.compile(
    r"(?:(?P<day>.+?)(?:T|,? +))?"
    r"(?P<hour>\d\d?):(?P<minute>[0-5]\d)(?::(?P<second>[0-5]\d(?:\.\d+)?))?"
    r" *(?P<half>[AP]M)? *(?:(?P<utc>Z|UTC|GMT)|(?P<offset>[+-]\d\d(?::?\d\d)?))?",
    re.IGNORECASE,
)
_DAY_FORMATS = (
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d.%m.%Y"),
    *("%d/%m/%Y", "%m/%d/%Y", "%d-%m-%Y", "%m-%d-%Y"),
    *("%d %b %Y", "%d %B %Y", "%d-%b-%Y", "%d-%b-%y", "%b %d, %Y", "%B %d, %Y"),
)


def named_zone(name: str) -> tzinfo:
    try:
        return UTC if name.upper() == "UTC" else ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        raise ValueError(f"{name[:MAX_LENGTH]!r} is not a time zone, such as Europe/Oslo") from None


def read_day(text: str) -> date:
    days = set()
    for day_format in _DAY_FORMATS:
        with suppress(ValueError):
            days.add(datetime.strptime(text[:MAX_LENGTH], day_format).date())
    if len(days) == 1:
        return days.pop()
    fault = "could have the day or the month first" if days else "is not a date"
    raise ValueError(f"{text[:MAX_LENGTH]!r} {fault}: write it like 2030-07-01")


def read_moment(text: str, zone: tzinfo | None, day: date | None = None) -> datetime:
    """`zone` and `day` stand in for those that the text leaves out."""
    found = _MOMENT.fullmatch(" ".join(text.split())) if len(text) <= MAX_LENGTH else None
    if found is None:
        raise ValueError(f"{text[:MAX_LENGTH]!r} is not a time: write it like {EXAMPLE}")
    if not (day := read_day(found["day"]) if found["day"] else day):
        raise ValueError(f"{text!r} has no date: write it like {EXAMPLE}, or add a date column")
    if day.year not in range(2000, 3000):
        raise ValueError(f"{text!r} is not in the years 2000 to 2999")
    wall = datetime.combine(day, time()) + since_midnight(found)
    if found["utc"] or found["offset"]:
        return datetime.fromisoformat(wall.isoformat() + (found["offset"] or "Z"))
    if zone is None:
        raise ValueError(f"{text!r} has no time zone: end it with Z or an offset, or give --zone")
    before_s, after_s = (wall.replace(tzinfo=zone, fold=fold).timestamp() for fold in (0, 1))
    if before_s != after_s:
        fault = "comes twice" if before_s < after_s else "does not exist"
        raise ValueError(f"{text!r} {fault} in {zone}, as the clocks change: add its offset")
    return wall.replace(tzinfo=zone)


def has_zone(text: str) -> bool:
    found = _MOMENT.fullmatch(" ".join(text[:MAX_LENGTH].split()))
    return bool(found and (found["utc"] or found["offset"]))


def has_day(text: str) -> bool:
    return re.match(r"\d\d?:", text) is None


def since_midnight(found: re.Match[str]) -> timedelta:
    hour, half = int(found["hour"]), (found["half"] or "").upper()
    hours = hour % 12 + 12 * (half == "PM") if half else hour
    since = timedelta(
        hours=hours, minutes=int(found["minute"]), seconds=float(found["second"] or 0)
    )
    if since > timedelta(days=1) or (half and not 1 <= hour <= 12):
        raise ValueError(f"{found[0]!r} is not a time of day")
    return since
