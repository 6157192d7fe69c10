"""One load, written in each way that utilities export it, must read back the same."""

from datetime import UTC, timedelta, timezone
from itertools import groupby

import pytest

from tests.settlement.october import OSLO, instants
from wattlease.config.contract_file import Contract, MeterTerms
from wattlease.config.meterfile.reader import read_meter

SPANS = {
    "spring": ("2026-03-27T00:00+01:00", "2026-04-01T00:00+02:00"),
    "autumn": ("2026-10-23T00:00+02:00", "2026-10-28T00:00+01:00"),
}
WINTER = timezone(timedelta(hours=1))


class Slot:
    """One interval. No two that are near each other have the same load."""

    def __init__(self, start, minutes):
        step = timedelta(minutes=minutes)
        self.utc, self.minutes = start, minutes
        self.start, self.end = start.astimezone(OSLO), (start + step).astimezone(OSLO)
        self.clock_end = self.start.replace(tzinfo=None) + step
        self.number = (60 * self.start.hour + self.start.minute) // minutes + 1
        self.kw = 30_000 + int(start.timestamp()) // 900 * 7919 % 1009
        self.kwh = self.kw * minutes / 60


def slots_of(season="autumn", minutes=15):
    return [Slot(start, minutes) for start in instants(*SPANS[season], minutes)]


def days_of(slots):
    return [list(day) for _, day in groupby(slots, key=lambda x: x.start.date())]


def clock(minutes):
    return f"{minutes // 60:02}:{minutes % 60:02}"


def european(number):
    return f"{number:,.2f}".translate(str.maketrans(",.", ".,"))


def listed(header, row, footer="", order=1, **terms):
    return lambda slots: "\n".join([header, *map(row, slots[::order]), footer]), terms


def periods(slots):
    rows = (f"{x.start:%d/%m/%Y},{n},{x.kwh}" for it in days_of(slots) for n, x in enumerate(it, 1))
    return "\n".join(["Settlement Date,Settlement Period,kWh", *rows])


def day_rows(slots):
    """Newest first. A short day's row stops early, and a long day's runs past the header."""
    step = slots[0].minutes
    header = ",".join(clock(x) for x in range(step, 1441, step))
    rows = (
        f"Summit,{day[0].start:%m/%d/%y},kWh," + ",".join(str(x.kwh) for x in day)
        for day in reversed(days_of(slots))
    )
    return "\n".join([f"Account,Date,Units,{header}", *rows])


def day_rows_by_clock(slots):
    """The missing hour has zeros, and the repeated one has columns of its own at the end."""
    an_hour = 60 // slots[0].minutes
    lines = [
        "Values in kW",
        "Date;" + "".join(f"HE{x + 1};" for x in range(25 * an_hour)) + "Total",
    ]
    for day in days_of(slots):
        cells = ["0"] * 25 * an_hour
        for x in day:
            cells[x.number - 1 + 22 * an_hour * x.start.fold] = str(x.kw)
        lines.append(f"{day[0].start:%d-%b-%Y};{';'.join(cells)};99")
    return "\n".join(lines)


def day_rows_with_repeated_headings(slots):
    step = slots[0].minutes
    columns = [(x, 0) for x in range(0, 180, step)] + [(x, x < 180) for x in range(120, 1440, step)]
    lines = ["Date," + ",".join(clock(minutes) for minutes, _ in columns)]
    for day in days_of(slots):
        loads = {((x.number - 1) * step, x.start.fold): str(x.kw) for x in day}
        lines.append(f"{day[0].start:%F}," + ",".join(loads.get(x, "") for x in columns))
    return "\n".join(lines)


LAYOUTS = {
    "offsets": listed("start,MW", lambda x: f"{x.start.isoformat()},{x.kw / 1000:.3f}"),
    "utc": listed("interval_end_utc,import_kw", lambda x: f"{x.end.astimezone(UTC):%F %T},{x.kw}"),
    "local starts": listed("From\tkW", lambda x: f"{x.start:%d/%m/%Y %H:%M}\t{x.kw}"),
    "newest first": listed("Start,kW", lambda x: f"{x.start:%F %H:%M},{x.kw}", order=-1),
    "ends by the new time": listed("End,kWh", lambda x: f"{x.end:%m/%d/%Y %I:%M %p},{x.kwh}"),
    "ends by the old time": listed("End,kWh", lambda x: f'{x.clock_end:%F %H:%M},"{x.kwh:,}"'),
    "24:00": listed(
        "Zählpunkt;DE0001\nVon;01.03.2026;Bis;31.10.2026\n\nDatum;Uhrzeit;Wert;Blind\n;;kWh;kvarh",
        lambda x: f"{x.start:%d.%m.%Y};{clock(x.number * x.minutes)};{european(x.kwh)};1,5",
        "Summe;;1.234.567,00",
    ),
    "00:00 for 24:00": listed("Date,End,kW", lambda x: f"{x.start:%F},{x.clock_end:%H:%M},{x.kw}"),
    "a preamble, and ends at :14": listed(
        'Name,Halvard\nAddress,"1 Quay, Northmere"\nAgreed capacity,40 MW\nSince,2026-03-01\n'
        "Made,2026-11-02 09:00 UTC\n\nTYPE,DATE,START TIME,END TIME,USAGE,UNITS,COST,NOTES",
        lambda x: (
            f"Electric usage,{x.start:%F,%H:%M},{x.clock_end - timedelta(minutes=1):%H:%M},"
            f"{x.kwh},kWh,$1.00,"
        ),
    ),
    "ranges": listed(
        "Dato;Tid;kWh/h",
        lambda x: f"{x.start:%d.%m.%y;%H:%M}-{x.end:%H:%M};{x.kw:_}".replace("_", " "),
    ),
    "abbreviations": listed("Start,Time Zone,kW", lambda x: f"{x.start:%F %H:%M,%Z},{x.kw}"),
    "energy beside peak": listed(
        "Meter,Start,Peak kW,kWh,kVARh", lambda x: f"7,{x.start:%F %H:%M},99999,{x.kwh},3"
    ),
    "channels in rows": listed(
        "Meter,Start,Value,UOM",
        lambda x: "\n".join(
            f"{meter},{x.start:%F %H:%M},{value}"
            for meter, value in (("A", "5,KVARH"), ("A", f"{x.kwh},KWH"), ("B", "9,KWH"))
        ),
        only={"meter": "A"},
    ),
    "winter time all year": listed(
        "Start,kW", lambda x: f"{x.utc.astimezone(WINTER):%F %H:%M},{x.kw}", time_zone="UTC+01:00"
    ),
    "ends in winter time": listed(
        "End,kW", lambda x: f"{x.end.astimezone(WINTER):%F %H:%M},{x.kw}", time_zone="UTC+1"
    ),
    "CET even in summer": listed(
        "Start,kW", lambda x: f"{x.start:%F %H:%M} CET,{x.kw}", time_zone="Europe/Oslo"
    ),
    "no edge": listed("Timestamp,kW", lambda x: f"{x.start:%F %H:%M},{x.kw}", stamp="start"),
    "a multiplier": listed(
        "Multiplier,4\nStart,kW", lambda x: f"{x.start:%F %H:%M},{x.kw / 4}", multiplier=4
    ),
    "hour ending": listed("Date,Hour Ending,kW", lambda x: f"{x.start:%F},{x.number},{x.kw}"),
    "periods": (periods, {}),
    "day rows": (day_rows, {"extra_hour": "in-order"}),
    "day rows by the clock": (day_rows_by_clock, {"extra_hour": "last"}),
    "repeated headings": (day_rows_with_repeated_headings, {"unit": "kW"}),
}


def read(folder, *texts, encoding="utf-8", **terms):
    paths = [folder / f"meter-{number}.csv" for number in range(len(texts))]
    for path, text in zip(paths, texts, strict=True):
        path.write_text(text, encoding)
    meter = read_meter(paths, Contract("Europe/Oslo", meter=MeterTerms(**terms)))
    return {at_s: x.mean_mw and round(1000 * x.mean_mw, 6) for at_s, x in meter.by_start_s.items()}


def truth(slots):
    return {x.utc.timestamp(): x.kw for x in slots}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_each_layout_gives_the_same_load_across_both_changes_of_clocks(tmp_path, layout):
    write, terms = LAYOUTS[layout]
    for slots in (slots_of(season, minutes) for season in SPANS for minutes in (15, 30, 60)):
        assert read(tmp_path, write(slots), **terms) == truth(slots)


@pytest.mark.parametrize("layout", [name for name, (_, terms) in LAYOUTS.items() if terms])
def test_without_its_setting_a_doubtful_layout_is_refused_with_that_settings_name(tmp_path, layout):
    write, [setting] = LAYOUTS[layout]
    with pytest.raises(ValueError, match=rf"csv:\d+: .*under \[meter\] .* set {setting}"):
        read(tmp_path, write(slots_of()))


@pytest.mark.parametrize("layout", ["winter time all year", "ends in winter time"])
@pytest.mark.parametrize("minutes", [15, 60])
def test_a_clock_that_never_changes_is_noticed_in_spring(tmp_path, layout, minutes):
    with pytest.raises(ValueError, match="hour that Europe/Oslo skips"):
        read(tmp_path, LAYOUTS[layout][0](slots_of("spring", minutes)))


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16", "cp1252"])
def test_encodings(tmp_path, encoding):
    slots = slots_of()
    assert read(tmp_path, LAYOUTS["24:00"][0](slots), encoding=encoding) == truth(slots)


def test_a_unit_is_not_mistaken_for_a_part_of_itself(tmp_path):
    slots = slots_of()[:4]
    for heading in ("k Wh", "kW h", "kW-h", "KWHR", "ImportKWh", "usage_kwh", "kW hours"):
        write, _ = listed(f"Start,{heading}", lambda x: f"{x.start},{x.kwh}")
        assert read(tmp_path, write(slots)) == truth(slots), heading


def test_a_doubled_hour_that_a_spreadsheet_sorted_is_not_used(tmp_path):
    slots = sorted(slots_of(), key=lambda x: x.clock_end)
    loads = read(tmp_path, LAYOUTS["local starts"][0](slots), time_zone="Europe/Oslo")
    doubled = [x for x in slots if (x.start.day, x.start.hour) == (25, 2)]
    assert loads == truth(slots) | dict.fromkeys(truth(doubled))


def test_files_may_overlap_where_they_agree(tmp_path):
    slots = slots_of()
    first = LAYOUTS["utc"][0](slots[:100])
    assert read(tmp_path, first, LAYOUTS["offsets"][0](slots[90:])) == truth(slots)
    slots[95].kw += 1
    with pytest.raises(ValueError, match=r"meter-1.csv:7: .*meter-0.csv:97 has another"):
        read(tmp_path, first, LAYOUTS["offsets"][0](slots[90:]))


def short(header, *cells, day="2026-10-13", minutes=None, delimiter=","):
    times = minutes or range(0, 1440, 15)
    rows = (f"{day} {clock(at)}{delimiter}{x}" for at, x in zip(times, cells, strict=False))
    return "\n".join([header, *rows])


REFUSED = {
    "no row has both": "",
    "workbook": "PK\x03\x04",
    "XML": "<?xml version='1.0'?>",
    "no header": short("", 5, 6),
    "set dates": short("Start,kW", 5, 6, day="03/04/2026"),
    "not a valid date": short("Start,kW", 5, 6, day="2026-02-30"),
    "set decimal": short("Start;kW", "38,125", "37,500", delimiter=";"),
    "mark their decimals differently": short("Start;kW", "38,1", "37.5", delimiter=";"),
    "quote a number": short("Start,kW", "38,125", "37,500"),
    "set unit": short("Capacity,40 MW\nStart,Usage", 5, 6),
    "no column holds": short("Start,kVA", 5, 6),
    "set column": short("Start,Import kWh,Export kWh", "5,0", "6,0"),
    "which of 'Max kW'": short("Start,Max kW", 5, 6),
    "says CET": short("All times are CET\nStart,kW", 5, 6),
    r"says UTC\+1": short("Start (UTC+1),kW", 5, 6),
    "says Time zone: Eastern": short("Time zone: Eastern\nStart,kW", 5, 6),
    "says utc": short("all times utc\nStart,kW", 5, 6),
    "only rise": short("Start,kWh", *range(1000, 1030)),
    "are mixed": short("Start,kWh", *"56565656", minutes=(0, 60, 120, 180, 195, 210, 225, 240)),
    "out of step": short("Start,kWh", 5, 6, 5, minutes=(7, 22, 37)),
    "does not last": short("Start,End,kWh", "00:15,5", "00:30,6", "01:00,9"),
    "daily totals": "Date,kWh\n2026-10-13,5\n2026-10-14,6",
    "only one table": short("Start,kW", 5, 6) + "\n" + short("Start,kWh", 5, 6, day="2026-10-14"),
    "not valid CSV": short("Start,kW", 5, 6, '"7', 8),
    "is not EST": "Start,kW\n2026-10-13 00:00 EST,5\n2026-10-13 00:15 EST,6",
}


@pytest.mark.parametrize("cause", REFUSED)
def test_a_file_that_could_be_misread_is_refused_with_the_cause(tmp_path, cause):
    with pytest.raises(ValueError, match=rf"meter-0.csv:.*{cause}"):
        read(tmp_path, REFUSED[cause])


@pytest.mark.parametrize("terms", [{"unit": "kWh"}, {"stamp": "end"}, {"dates": "month-first"}])
def test_a_setting_does_not_overrule_what_a_file_says(tmp_path, terms):
    with pytest.raises(ValueError, match=r"contract|month-first"):
        read(tmp_path, short("Start,kW", 5, 6, day="13/10/2026"), **terms)
