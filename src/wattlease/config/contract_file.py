"""A contract's terms, as `wattlease statement` and `wattlease plan` read them from TOML."""

import re
from datetime import date, timedelta, timezone, tzinfo
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct, structs

from wattlease.config.contract_events import ContractEvents
from wattlease.config.sheet_times import named_zone
from wattlease.config.sitefile.document import Document
from wattlease.config.sitefile.tables import read_table

MeterUnit = Literal["W", "kW", "MW", "Wh", "kWh", "MWh"]
_Hours = Annotated[int, Meta(ge=1, le=12)]


class BaselineTerms(Struct, frozen=True):
    """How the grid works out what the site would have drawn. None means the method's own value."""

    method: Literal["10-in-10", "high-5-of-10"]
    adjustment: Literal["ratio", "difference", "none"] = "ratio"
    adjustment_cap_share: float = 0.2
    adjustment_starts_h: _Hours = 4
    """How long before the hour in which an event opens."""
    adjustment_lasts_h: _Hours | None = None
    look_back_days: Annotated[int, Meta(ge=14, le=90)] | None = None
    skip_day_before: bool | None = None
    excluded_days: frozenset[date] = frozenset()
    """Such as outages. They are never used."""

    @property
    def adjusted_over_h(self) -> int:
        return self.adjustment_lasts_h or (3 if self.method == "10-in-10" else 2)


class ContractPrices(Struct, frozen=True):
    energy_per_mwh: float = 0.0
    paid_up_to_share: float = 1.0
    """Of the energy that an interval owes."""
    availability_per_mw_hour: float = 0.0
    capacity_mw: float = 0.0
    capacity_per_mw_month: float = 0.0


class ContractPenalties(Struct, frozen=True):
    shortfall_per_mwh: float = 0.0
    tolerance_share: float = 0.0
    """So much of what an interval owes may be missing at no charge."""
    unavailable_per_mw_hour: float = 0.0
    capacity_by_performance: bool = False
    """The capacity payment loses the share of the month's owed energy that was a shortfall."""


class MeterTerms(Struct, frozen=True):
    """What a meter's file leaves unsaid. Each is needed only if the file is refused without it."""

    column: str | None = None
    time_column: str | None = None
    only: dict[str, str] = {}
    """By heading: the text that a row must have there in order to count."""
    unit: MeterUnit | None = None
    multiplier: Annotated[float, Meta(gt=0)] | None = None
    stamp: Literal["start", "end"] | None = None
    dates: Literal["day-first", "month-first"] | None = None
    decimal: Literal["point", "comma"] | None = None
    time_zone: str | None = None
    extra_hour: Literal["in-order", "last"] | None = None
    accept_zeros: bool = False
    accept_exports: bool = False
    date_column: str | None = None


class Contract(Struct, frozen=True):
    time_zone: str
    name: str = ""
    currency: str = ""
    holidays: frozenset[date] = frozenset()
    interval_minutes: Literal[1, 5, 10, 15, 20, 30, 60] | None = None
    """The meter's own, if left out."""
    server_hour_cost: float = 0.0
    programme: str | None = None
    """Whose events it pays for. None is the programme of those that name none."""
    reserves: tuple[str, ...] | None = None
    """Patterns for the ids of those that it pays for: by default all, unless it has a programme."""
    trials: tuple[str, ...] = ()
    """Patterns for the ids of the site's own events and test firings, which nobody pays for."""
    called: tuple[str, ...] = ()
    """The same for events that the grid asked for, though no grid token sent them."""
    baseline: BaselineTerms | None = None
    prices: ContractPrices = ContractPrices()
    penalties: ContractPenalties = ContractPenalties()
    meter: MeterTerms = MeterTerms()
    events: ContractEvents = ContractEvents()

    @property
    def zone(self) -> tzinfo:
        return zone_or_offset(self.time_zone)


_TABLES: dict[str, type[Struct]] = {
    "baseline": BaselineTerms,
    "prices": ContractPrices,
    "penalties": ContractPenalties,
    "meter": MeterTerms,
    "events": ContractEvents,
}


def zone_or_offset(name: str) -> tzinfo:
    """`Europe/Oslo`, or `UTC+01:00` for a clock that never changes."""
    if found := re.fullmatch(r"(?:UTC|GMT)? ?([+-])(0?\d|1[0-4])(?::?([0-5]\d))?", name):
        offset = timedelta(hours=int(found[2]), minutes=int(found[3] or 0))
        return timezone(offset if found[1] == "+" else -offset)
    return named_zone(name)


def read_contract(path: Path) -> Contract:
    """Raises `ValueError`, which names the line and the cause."""
    document = Document(path)
    top = {key: value for key, value in document.root.items() if key not in _TABLES}
    tables = {
        key: read_table(document, (key,), document.root[key], kind)
        for key, kind in _TABLES.items()
        if key in document.root
    }
    contract = structs.replace(read_table(document, (), top, Contract), **tables)
    _check_zones(document, contract)
    _check_amounts(document, contract)
    if fault := contract.events.fault():
        raise document.error(("events", fault[0]), ": ".join(fault))
    return contract


def _check_zones(document: Document, contract: Contract) -> None:
    zones = {("time_zone",): contract.time_zone, ("meter", "time_zone"): contract.meter.time_zone}
    for place, name in zones.items():
        try:
            if name is not None:
                zone_or_offset(name)
        except ValueError as error:
            raise document.error(place, str(error)) from error


def _check_amounts(document: Document, contract: Contract) -> None:
    baseline, prices = contract.baseline, contract.prices
    if baseline and baseline.adjusted_over_h > baseline.adjustment_starts_h:
        cause = "the adjustment's hours would reach into the event: shorten adjustment_lasts_h"
        raise document.error(("baseline", "adjustment_starts_h"), cause)
    if bool(prices.capacity_mw) != bool(prices.capacity_per_mw_month):
        raise document.error(("prices",), "give both capacity_mw and capacity_per_mw_month")
    # A bare 20 that was meant as 20% must not pass for 2,000%.
    for table, key, share, most in (
        ("baseline", "adjustment_cap_share", baseline.adjustment_cap_share if baseline else 0, 1),
        ("penalties", "tolerance_share", contract.penalties.tolerance_share, 0.99),
        ("prices", "paid_up_to_share", prices.paid_up_to_share, 10),
    ):
        if share > most:
            raise document.error((table, key), f'{key} is over {most:.0%}: write it like "20%"')
