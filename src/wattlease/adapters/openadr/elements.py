"""Values out of XML that has passed openleadr's schema check.

We read the XML, since openleadr's dictionaries turn the id `007` into 7, fail on `1.2.3`, and
leave out the unit of a signal that follows one without.
"""

import re
from calendar import monthrange
from datetime import UTC, datetime, timedelta, tzinfo
from enum import IntEnum
from xml.etree.ElementTree import Element

NEVER = datetime(9000, 1, 1, tzinfo=UTC)
"""The end of what has none, with room left for sums."""

# As in the schema, the T may be left out, and weeks come without the P.
_DURATION = re.compile(
    r"(?P<sign>[+-]?)P(?:(?P<years>\d+)Y)?(?:(?P<months>\d+)M)?(?:(?P<days>\d+)D)?"
    r"T?(?:(?P<hours>\d+)H)?(?:(?P<minutes>\d+)M)?(?:(?P<seconds>\d+)S)?|(?P<weeks>\d+)W"
)


class Code(IntEnum):
    """The profile's response codes."""

    OK = 200
    OUT_OF_SEQUENCE = 450
    INVALID_DATA = 454
    SIGNAL_NOT_SUPPORTED = 460
    TARGET_MISMATCH = 462


class UnsupportedError(ValueError):
    """The event asks for something that cannot be promised."""

    def __init__(self, reason: str, code: Code = Code.INVALID_DATA) -> None:
        super().__init__(reason)
        self.code = code


def _path(path: str) -> str:
    # The schema check has already held each name to its namespace.
    return "/".join(f"{{*}}{name}" for name in path.split("/"))


def find_all(node: Element, path: str) -> list[Element]:
    return node.findall(_path(path))


def text_at(node: Element, path: str) -> str:
    return node.findtext(_path(path), "").strip()


def kind(node: Element) -> str:
    return node.tag.rpartition("}")[2]


def instant(text: str, zone: tzinfo | None = None) -> datetime:
    """`zone` is for a time that states none."""
    # XML Schema lets midnight be written as the end of the day before.
    at = datetime.fromisoformat(text.replace("T24:", "T00:")) + timedelta(days="T24:" in text)
    at = at.replace(tzinfo=at.tzinfo or zone)
    if at.tzinfo is None:
        raise UnsupportedError(f"the time {text} has no zone")
    return at


def duration(text: str, since: datetime) -> timedelta:
    """Zero if left out. Months and years are as long as the calendar makes them from `since`."""
    found = _DURATION.fullmatch(text or "P")
    if found is None:
        raise UnsupportedError(f"{text} is not a duration")
    terms = found.groupdict("0")
    sign = -1 if terms.pop("sign") == "-" else 1
    counts = {unit: sign * int(count) for unit, count in terms.items()}
    months = 12 * counts.pop("years") + counts.pop("months")
    return _months_on(since, months) - since + timedelta(**counts)


def _months_on(at: datetime, months: int) -> datetime:
    years, month = divmod(at.month - 1 + months, 12)
    first = at.replace(year=at.year + years, month=month + 1, day=1)
    return first.replace(day=min(at.day, monthrange(first.year, first.month)[1]))
