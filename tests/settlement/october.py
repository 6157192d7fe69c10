"""The worked example of docs/settlement.md: October 2026 in Oslo, where the clocks go back."""

from datetime import UTC, datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo

from wattlease.config.contract_file import read_contract
from wattlease.config.meterfile.reader import read_meter
from wattlease.ledger.chronicle import Hour
from wattlease.ledger.records import EventRecord, State
from wattlease.ledger.reserves import ReserveRecord
from wattlease.ledger.statements import history, statement
from wattlease.model.access import FIRST_ROLES
from wattlease.model.api import EventRequest, GetHistory, GetStatement
from wattlease.model.chronicle import month_span
from wattlease.model.reserves import ReserveRequest
from wattlease.replication.access import Access, TokenRecord
from wattlease.reports.settlement.month import months_needed, settle_month

OSLO = ZoneInfo("Europe/Oslo")
CONTRACT_FILE = Path(__file__).parents[2] / "examples/contract.toml"
CONTRACT = read_contract(CONTRACT_FILE)
LOWERED_MW = {
    "2026-10-21T17:00+02:00": 20,
    "2026-10-25T02:30+02:00": 28,
    "2026-10-25T02:00+01:00": 29.5,
    "2026-10-27T17:00+01:00": 31,
    "2026-10-27T17:30+01:00": 28.7,
}


def at(text):
    return datetime.fromisoformat(text).astimezone(UTC)


def instants(since, until, minutes):
    step = timedelta(minutes=minutes)
    return [at(since) + number * step for number in range((at(until) - at(since)) // step)]


def load_mw(instant):
    local = instant.astimezone(OSLO)
    half_hour = local.replace(minute=local.minute // 30 * 30).isoformat(timespec="minutes")
    return LOWERED_MW.get(half_hour, 30 + local.day / 10 + 2 * (local.hour == 17))


def meter_file(folder, load=load_mw, since="2026-09-01T00:00Z", until="2026-11-02T00:00Z"):
    """In kWh, stamped with each quarter hour's end by the local clock."""
    lines = ["Meter;707057500012345678", "From;01.09.2026", "", "Interval end;Import (kWh)"]
    for start in instants(since, until, 15):
        end = (start + timedelta(minutes=15)).astimezone(OSLO)
        kwh = "" if load(start) is None else f"{250 * load(start):.2f}".replace(".", ",")
        lines.append(f"{end:%d.%m.%Y %H:%M};{kwh}")
    (folder / "meter.csv").write_text("\r\n".join(lines))
    return folder / "meter.csv"


def event(name, due, minutes, lost_h=None, reserve=None, **terms):
    request = EventRequest(name, 10, 60 * minutes, **terms)
    start = at(due) - timedelta(seconds=10)
    record = EventRecord(request, start, 33e6, "grid", request.target_w(33e6), closed=True)
    record.lost_by_team = {team: 3600 * hours for team, hours in (lost_h or {}).items()}
    record.reserve = reserve
    return record


def state_with(*events):
    tokens = {role: TokenRecord(role, role, at("2026-01-01T00:00Z"), "") for role in FIRST_ROLES}
    return State(events={each.request.id: each for each in events}, access=Access(tokens))


def october(evening="evening", team="vision"):
    state = state_with(
        event("local", "2026-10-21T17:00+02:00", 30, {team: 99}, drop_mw=14, programme="local"),
        event("night", "2026-10-25T02:30+02:00", 60, {team: 500, "physics": 800}, drop_mw=4),
        event(evening, "2026-10-27T17:10+01:00", 50, {team: 700}, drop_mw=6),
    )
    since, until = "2026-09-30T00:00Z", "2026-11-02T00:00Z"
    request = ReserveRequest("fast", 2, at(since), at(until), 10, 20)
    state.reserves["fast"] = ReserveRecord(request, "grid", 1, [(at(since), at(until))])
    for hour in instants(since, until, 60):
        available_s = {} if hour.day == 7 and hour.hour < 5 else {"fast": 3600}
        number = int(hour.timestamp()) // 3600
        state.hours.append(Hour(number, 3600, 3600 * 30_000_000, available_s=available_s))
    return state


def settled(state, meter, contract=CONTRACT, month="2026-10", now="2026-12-05T00:00Z"):
    requests = (
        GetStatement(each, *month_span(each, contract.zone), terms=True)
        for each in months_needed(month, contract)
    )
    statements = [statement(request, "north", state, at(now)) for request in requests]
    hours = [x for each in statements for x in history(GetHistory(*month_span(each.month)), state)]
    return settle_month(statements, contract, read_meter([meter], contract), hours)
