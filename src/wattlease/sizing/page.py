"""A plan as a page with plots, and as CSV."""

from collections.abc import Callable
from itertools import groupby
from math import floor, log10
from typing import NamedTuple

from msgspec.structs import astuple

from wattlease.config.contract_events import DAYS
from wattlease.reports.event_report import asset, csv_text, template
from wattlease.sizing.study import FirmDrop, SalesPlan, TeamOutlook, WeekHour


class WeekPlot(NamedTuple):
    """One deadline's figures, as SVG paths in a box that is 168 hours wide and 100 high."""

    deadline_s: float
    median: str
    at_95: str
    at_99: str


def page(plan: SalesPlan) -> str:
    top_mw = _round_over(max(firm.median_mw for hour in plan.hours for firm in hour.firm))
    return template("plan.jinja").render(
        plan=plan,
        owed=next(x for x in plan.firm if x.deadline_s == plan.events.deadline_s),
        plots=[_plot(plan.hours, column, top_mw) for column in range(len(plan.firm))],
        sold=_steps(dict.fromkeys(sorted(plan.events.hours_of_week()), 1.0)),
        top_mw=top_mw,
        days=DAYS,
        by_day=[(day, list(its)) for day, its in groupby(plan.hours, lambda hour: hour.day)],
        down=_rounded_down,
        style=asset("base.css") + asset("plan.css"),
    )


def _plot(hours: list[WeekHour], column: int, top_mw: float) -> WeekPlot:
    firm = {24 * DAYS.index(hour.day) + hour.hour: hour.firm[column] for hour in hours}
    figures = "median_mw", "at_95_mw", "at_99_mw"
    paths = (_steps({at: getattr(x, name) / top_mw for at, x in firm.items()}) for name in figures)
    return WeekPlot(hours[0].firm[column].deadline_s, *paths)


def _steps(heights: dict[int, float]) -> str:
    """A bar for each of these hours of the week. A height is a share of the plot's."""
    return "".join(f"M{hour} 100V{100 * (1 - x):.1f}h1V100z" for hour, x in heights.items())


def _round_over(value_mw: float) -> float:
    """The top of an axis."""
    unit = 10.0 ** floor(log10(max(value_mw, 1e-3)))
    return next(unit * each for each in (1, 2, 3, 4, 6, 8, 10, 20) if unit * each >= value_mw)


def _rounded_down(value_mw: float) -> str:
    """So that to sell the printed amount is not to sell too much."""
    scaled, unit = (value_mw, "MW") if value_mw >= 1 else (value_mw * 1e3, "kW")
    return f"{floor(scaled * 100 + 1e-6) / 100:,g}\N{NO-BREAK SPACE}{unit}"


def hours_csv(plan: SalesPlan) -> str:
    header = *WeekHour.__struct_fields__[:-1], *FirmDrop.__struct_fields__
    rows = ((*astuple(hour)[:-1], *astuple(firm)) for hour in plan.hours for firm in hour.firm)
    return csv_text(header, rows)


def teams_csv(plan: SalesPlan) -> str:
    return csv_text(TeamOutlook.__struct_fields__, map(astuple, plan.teams))


PLAN_PARTS: dict[str, Callable[[SalesPlan], str]] = {
    "plan.html": page,
    "hours.csv": hours_csv,
    "teams.csv": teams_csv,
}
