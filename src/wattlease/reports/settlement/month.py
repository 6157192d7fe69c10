"""A month's payments, penalties and jobs' costs."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import timedelta
from decimal import ROUND_HALF_UP, Context, Decimal
from math import fsum
from statistics import fmean
from typing import NamedTuple

from wattlease.config.contract_file import BaselineTerms, Contract
from wattlease.config.meterfile.readings import MeterSeries
from wattlease.model.chronicle import HourView, StatedReserve, StatedTerms, Statement, month_span
from wattlease.reports.settlement.baselines import look_back_days
from wattlease.reports.settlement.intervals import IntervalSettler, SettledInterval, SettledRun
from wattlease.reports.settlement.meter_clock import check_clock
from wattlease.reports.settlement.metered import MeteredLoad
from wattlease.reports.settlement.owing import covers, covers_reserve, obligations
from wattlease.reports.settlement.trials import check_senders, is_trial

LONGEST_EVENT = timedelta(days=7)
PLAUSIBLE_RATIOS = 0.8, 1.9
"""Of the meter's mean to the cluster's. Cooling can add half; a wrong unit at least doubles it."""
NAMED_IN_A_NOTE = 5


class MoneyLine(NamedTuple):
    item: str
    quantity: float
    unit: str
    price: float
    """It is negative for what the site pays or loses."""

    @property
    def amount(self) -> Decimal:
        """To the cent, with halves rounded away from 0. A float's last digits do not decide it."""
        exact = Decimal(f"{self.quantity * self.price:.6f}")
        return exact.quantize(Decimal("0.01"), ROUND_HALF_UP, Context(prec=400)) + 0


class SettledMonth(NamedTuple):
    statement: Statement
    contract: Contract
    terms: BaselineTerms
    sources: list[str]
    step_s: int
    runs: list[SettledRun]
    payments: list[MoneyLine]
    penalties: list[MoneyLine]
    costs: list[MoneyLine]
    """One for each team, and one more if standing limits have slowed it."""
    notes: list[str]
    """What a reader must know before relying on the sums."""

    @property
    def due(self) -> Decimal:
        """From the grid."""
        return total([*self.payments, *self.penalties])

    @property
    def net(self) -> Decimal:
        return self.due + total(self.costs)


def total(lines: Sequence[MoneyLine]) -> Decimal:
    return sum((line.amount for line in lines), Decimal("0.00"))


def baseline_terms(contract: Contract) -> BaselineTerms:
    if contract.baseline is None:
        raise ValueError(
            'the contract needs [baseline], with method = "10-in-10" or "high-5-of-10"'
        )
    return contract.baseline


def months_needed(month: str, contract: Contract) -> list[str]:
    """Those whose events bear on this one's baselines, oldest first, and then itself."""
    since, _ = month_span(month)
    days = range(look_back_days(baseline_terms(contract)) + 2 * LONGEST_EVENT.days + 1)
    return sorted({f"{since - timedelta(days=count):%Y-%m}" for count in days})


def settle_month(
    statements: Sequence[Statement],
    contract: Contract,
    meter: MeterSeries,
    hours: Sequence[HourView] = (),
) -> SettledMonth:
    """`statements` are of `months_needed`, in the contract's time zone, with their terms.

    `hours` are the cluster's history of those months. Raises `ValueError` if a reading is missing
    that could change the money, or if it is unclear who called an event or when a reading was.
    """
    statement, terms = statements[-1], baseline_terms(contract)
    load = MeteredLoad(meter, contract)
    clock_notes = list(check_clock(meter, hours, contract))
    sold = [event for each in statements for event in each.terms if not is_trial(event, contract)]
    asked = obligations(sold, contract)
    settler = IntervalSettler(asked, load, contract, terms)
    since_s, until_s = (edge.timestamp() for edge in month_span(statement.month, contract.zone))
    runs = settler.settle(since_s, until_s if statement.complete else min(until_s, load.until_s))
    intervals = [interval for run in runs for interval in run.intervals]
    reserves = [each for each in statement.reserves if covers_reserve(contract, each.id)]
    events = [x for x in statement.terms if covers(contract, x) and not is_trial(x, contract)]
    check_senders([x.event for x in asked if since_s < x.until_s and x.since_s < until_s], contract)
    notes = [
        *clock_notes,
        *_unfinished(statement, settler.count(since_s, until_s) - len(intervals)),
        *_implausible(statement, meter, since_s, until_s),
        *_left_out(statement, contract, events, reserves),
    ]
    return SettledMonth(
        statement=statement,
        contract=contract,
        terms=terms,
        sources=meter.sources,
        step_s=load.step_s,
        runs=runs,
        payments=[line for line in _payments(contract, intervals, reserves) if line.price],
        penalties=[line for line in _penalties(contract, intervals, reserves) if line.price],
        costs=[*_costs(contract, events), *_costs_of_limits(contract, statement)],
        notes=notes,
    )


def _payments(
    contract: Contract, intervals: list[SettledInterval], reserves: list[StatedReserve]
) -> Iterator[MoneyLine]:
    prices = contract.prices
    yield MoneyLine("Energy", fsum(x.paid_mwh for x in intervals), "MWh", prices.energy_per_mwh)
    yield MoneyLine("Capacity", prices.capacity_mw, "MW", prices.capacity_per_mw_month)
    for each in reserves:
        price = prices.availability_per_mw_hour
        yield MoneyLine(f"Reserve {each.id}, available", each.mw * each.available_h, "MW h", price)


def _penalties(
    contract: Contract, intervals: list[SettledInterval], reserves: list[StatedReserve]
) -> Iterator[MoneyLine]:
    prices, penalties = contract.prices, contract.penalties
    short_mwh = fsum(each.shortfall_mwh for each in intervals)
    yield MoneyLine("Shortfall", short_mwh, "MWh", -penalties.shortfall_per_mwh)
    if penalties.capacity_by_performance:
        short_mw = short_mwh and prices.capacity_mw * short_mwh / fsum(
            x.owed_mwh for x in intervals
        )
        yield MoneyLine("Capacity not delivered", short_mw, "MW", -prices.capacity_per_mw_month)
    for each in reserves:
        absent_mw_h, price = (
            each.mw * (each.sold_h - each.available_h),
            penalties.unavailable_per_mw_hour,
        )
        yield MoneyLine(f"Reserve {each.id}, unavailable", absent_mw_h, "MW h", -price)


def _costs(contract: Contract, events: list[StatedTerms]) -> list[MoneyLine]:
    lost_h = defaultdict[str, float](float)
    for event in events:
        for team, lost_s in (event.lost_server_s or {}).items():
            lost_h[team] += lost_s / 3600
    return [
        MoneyLine(team or "(other teams)", hours, "server-hours", 0 - contract.server_hour_cost)
        for team, hours in sorted(lost_h.items(), key=lambda each: (-each[1], each[0]))
    ]


def _costs_of_limits(contract: Contract, statement: Statement) -> Iterator[MoneyLine]:
    """A standing limit has no programme, so only the contract that has none counts it."""
    for team, lost_s in statement.limits_lost_server_s.items() if not contract.programme else ():
        item = f"{team or '(other teams)'}, under standing limits"
        yield MoneyLine(item, lost_s / 3600, "server-hours", 0 - contract.server_hour_cost)


def _unfinished(statement: Statement, unread: int) -> Iterator[str]:
    if not statement.complete:
        yield "Not final: the month, or one of its events, is not over."
    if unread:
        yield f"Intervals with events after the meter's last reading are left out: {unread}."


def _implausible(
    statement: Statement, meter: MeterSeries, since_s: float, until_s: float
) -> Iterator[str]:
    """The cluster's own history can show up a wrong unit, a multiplier or another site's meter."""
    readings = (x for x in meter.by_start_s.values() if since_s <= x.start_s < until_s)
    loads_mw = [each.mean_mw for each in readings if each.mean_mw is not None]
    if loads_mw and statement.consumed_mwh:
        meter_mw, own_mw = fmean(loads_mw), statement.consumed_mwh / statement.watched_h
        if not PLAUSIBLE_RATIOS[0] <= meter_mw / own_mw <= PLAUSIBLE_RATIOS[1]:
            yield (
                f"The meter's mean is {meter_mw:.4g} MW, but the cluster measured {own_mw:.4g} MW. "
                "Check that the file is of this site, and its unit and multiplier."
            )


def _left_out(
    statement: Statement,
    contract: Contract,
    events: list[StatedTerms],
    reserves: list[StatedReserve],
) -> Iterator[str]:
    trials = [event.id for event in statement.terms if is_trial(event, contract)]
    uncounted = "payments and costs" if contract.programme else "payments"
    named = {*trials, *(event.id for event in events)}
    for text, names in {
        "The site's own trials, which nobody pays for": trials,
        "Events of other contracts, which this one does not pay for": [
            event.id for event in statement.terms if event.id not in named
        ],
        "Reserves of other contracts": [x.id for x in statement.reserves if x not in reserves],
        "Reserves that count as unavailable only because the month's history is not kept": [
            each.id for each in reserves if not statement.watched_h
        ],
        "Cut back by someone other than their sender, and settled on what was left": [
            event.id for event in events if event.eased_by
        ],
        "Events whose cost to the jobs was not recorded by team, and is left out": [
            event.id for event in events if event.parts and event.lost_server_s is None
        ],
        f"Standing limits, whose {uncounted} are not counted here": [
            limit.id for limit in statement.standing_limits
        ],
    }.items():
        more = f" and {len(names) - NAMED_IN_A_NOTE} more" if names[NAMED_IN_A_NOTE:] else ""
        if names:
            yield f"{text}: {', '.join(names[:NAMED_IN_A_NOTE])}{more}."
