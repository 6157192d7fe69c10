"""A settled month as a page and as CSV."""

from collections.abc import Callable
from datetime import datetime
from functools import partial

from wattlease.reports.event_report import asset, csv_text, template
from wattlease.reports.settlement.intervals import SettledInterval
from wattlease.reports.settlement.month import SettledMonth, total
from wattlease.reports.statement import events_csv, reserves_csv
from wattlease.reports.tally import tally


def page(month: SettledMonth) -> str:
    settled = {name for run in month.runs for name in run.events}
    return template("settlement.jinja").render(
        month=month,
        statement=month.statement,
        contract=month.contract,
        verdicts={event.id: event.verdict for event in month.statement.events},
        tally=tally(event.verdict for event in month.statement.events if event.id in settled),
        total=total,
        local=partial(datetime.fromtimestamp, tz=month.contract.zone),
        style=asset("base.css") + asset("settlement.css"),
    )


def money_csv(month: SettledMonth) -> str:
    kinds = {"payment": month.payments, "penalty": month.penalties, "jobs": month.costs}
    rows = (
        (kind, *line, line.amount, month.contract.currency)
        for kind, lines in kinds.items()
        for line in lines
    )
    return csv_text(("kind", "item", "quantity", "unit", "price", "amount", "currency"), rows)


def intervals_csv(month: SettledMonth) -> str:
    rows = (
        (_shown(month, start_s), _shown(month, start_s + month.step_s), ", ".join(x.events), *x[2:])
        for run in month.runs
        for x in run.intervals
        for start_s in [x.start.timestamp()]
    )
    return csv_text(("start", "end", *SettledInterval._fields[1:]), rows)


def baselines_csv(month: SettledMonth) -> str:
    header = (
        *("start", "events", "days", "event_days"),
        *("adjusted_since", "adjusted_until", "ratio", "added_mw", "capped"),
    )
    rows = (
        (
            *(_shown(month, run.intervals[0].start.timestamp()), ", ".join(run.events)),
            *(" ".join(map(str, days)) for days in (like.days, like.event_days)),
            *(_shown(month, at_s) if hours else "" for at_s in (hours.start, hours.stop)),
            *(like.ratio, like.added_mw, like.capped),
        )
        for run in month.runs
        if (like := run.like)
        for hours in [like.adjusted_over_s]
    )
    return csv_text(header, rows)


def _shown(month: SettledMonth, at_s: float) -> str:
    """With its offset, which tells the two passes of a doubled hour apart."""
    return datetime.fromtimestamp(at_s, month.contract.zone).isoformat()


SETTLEMENT_PARTS: dict[str, Callable[[SettledMonth], str]] = {
    "statement.html": page,
    "money.csv": money_csv,
    "intervals.csv": intervals_csv,
    "baselines.csv": baselines_csv,
    "events.csv": lambda month: events_csv(month.statement),
    "reserves.csv": lambda month: reserves_csv(month.statement),
}
