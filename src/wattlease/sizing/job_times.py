"""The times in a file of past jobs, as seconds since 1970."""

import re
from datetime import datetime, tzinfo

from wattlease.config import quantities
from wattlease.config.sheet_times import read_moment

NO_TIME = frozenset(("", "unknown", "none", "n/a", "na", "null", "-"))
"""`sacct` writes the second for a time still to come, and the third for one that never came."""
FIRST_S, LAST_S = 946_684_800, 4_102_444_800
"""The years 2000 and 2100."""
_ELAPSED = re.compile(r"(?:([0-9]{1,4})-)?([0-9]{1,5}):([0-5][0-9]):([0-5][0-9])")


def moment_s(text: str, zone: tzinfo, later: bool = False) -> float | None:
    """None if the cell gives no time. `later` takes the second of an hour that comes twice."""
    if text.isdigit():
        at_s = float(text[:20])
    elif text.lower() in NO_TIME:
        return None
    else:
        at_s = _calendar(text, zone, later).timestamp()
    if not FIRST_S <= at_s < LAST_S:
        raise ValueError(f"{text[:80]!r} is not a time in the years 2000 to 2099")
    return at_s


def _calendar(text: str, zone: tzinfo, later: bool) -> datetime:
    try:
        at = datetime.fromisoformat(text)
    except ValueError:
        try:
            return read_moment(text, zone)
        except ValueError as error:
            raise ValueError(f"{error}. For sacct, set SLURM_TIME_FORMAT=%s") from error
    return at if at.tzinfo else at.replace(tzinfo=zone, fold=later)


def elapsed_s(text: str, heading: str) -> float:
    """Whole numbers under `sacct`'s headings are seconds. Any other could be minutes or hours."""
    if found := _ELAPSED.fullmatch(text):
        days, hours, minutes, seconds = (int(each or 0) for each in found.groups())
        return float(((24 * days + hours) * 60 + minutes) * 60 + seconds)
    try:
        return quantities.seconds(text + "s" * (text.isdigit() and heading != "duration"))
    except ValueError:
        raise ValueError(f"{text[:80]!r} is not a duration like 1-02:30:00, or 90m") from None
