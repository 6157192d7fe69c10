"""Quantities and times as the commands print them, in forms that they also read."""

from datetime import date, datetime
from decimal import ROUND_DOWN, ROUND_HALF_EVEN, ROUND_UP, Context, Decimal
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from wattlease.model.tree import Placed


def power(value_mw: float | None, rounding: str = ROUND_HALF_EVEN) -> str | None:
    if value_mw is None:
        return None
    value = Context(prec=4, rounding=rounding).create_decimal(repr(value_mw))
    for unit, shift in (("MW", 0), ("kW", 3)):
        if abs(value.scaleb(shift)) >= 1:
            return f"{_digits(value.scaleb(shift))} {unit}"
    return f"{_digits(round(value.scaleb(6), 1))} W"


def unsure_power(likeliest_mw: float, range_mw: tuple[float, float] | None) -> str:
    if range_mw is None:
        return f"{power(likeliest_mw)}"
    least, most = power(range_mw[0], ROUND_DOWN), power(range_mw[1], ROUND_UP)
    return f"{power(likeliest_mw)} ({least} to {most}, as servers were unread or load moved)"


def at_most(value_mw: float | None) -> str | None:
    """Rounded down, so that asking for the printed amount does not ask for too much."""
    return power(value_mw, ROUND_DOWN)


def watts(value_w: float | None) -> str | None:
    return None if value_w is None else power(value_w / 1e6)


def _digits(value: Decimal) -> str:
    return f"{value.normalize():f}"


def duration(seconds: float) -> str:
    minutes, rest_s = divmod(round(seconds, 3), 60)
    hours, minutes = divmod(minutes, 60)
    terms = ((hours, "h"), (minutes, "m"), (round(rest_s, 3), "s"))
    return "".join(f"{count:g}{unit}" for count, unit in terms if count) or "0s"


def moment(at: datetime) -> str:
    return at.astimezone().isoformat(timespec="seconds")


def wall_clock(at: datetime) -> str:
    """Local time, short enough for a table."""
    local = at.astimezone()
    return f"{local:%H:%M:%S}" if local.date() == date.today() else f"{local:%Y-%m-%d %H:%M}"


def counts(by_name: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in by_name.items() if count) or "none"


def place(it: "Placed") -> str | None:
    """None for the whole site."""
    return f"rack {it.rack} of {it.hall}" if it.rack else it.scope or it.hall


def place_facts(it: "Placed") -> tuple[tuple[str, str | None], ...]:
    if it.scope:
        return ("hall", it.hall), ("scope", it.scope)
    return ("hall", it.hall or "all of them"), ("rack", it.rack or None)
