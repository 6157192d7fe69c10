"""Numbers in a meter's file that are not the site's load never reach a statement."""

import pytest

from tests.settlement.october import instants
from wattlease.config.contract_file import Contract, MeterTerms
from wattlease.config.meterfile.reader import read_meter

STARTS = instants("2026-10-01T00:00Z", "2026-10-01T01:00Z", 15)


def loads_mw(folder, headings, cells, **terms):
    rows = (f"{start.isoformat()},{row}" for start, row in zip(STARTS, cells, strict=True))
    (folder / "meter.csv").write_text("\n".join([f"start,{headings}", *rows]))
    series = read_meter([folder / "meter.csv"], Contract("UTC", meter=MeterTerms(**terms)))
    return [reading.mean_mw for reading in series.by_start_s.values()]


@pytest.mark.parametrize("other", ["Price (EUR/MWh)", "Rate (p/kWh)", "g CO2 per kWh", "$/kW"])
def test_a_figure_for_each_unit_is_not_the_load(tmp_path, other):
    assert loads_mw(tmp_path, f"Demand (kW),{other}", ["500,80"] * 4) == [0.5] * 4


@pytest.mark.parametrize("load", ["Load (kW)", "Usage"])
@pytest.mark.parametrize("other", ["Forecast (kWh)", "Battery (kWh)"])
def test_an_unknown_heading_is_never_preferred_to_another(tmp_path, load, other):
    with pytest.raises(ValueError, match="not clear which"):
        loads_mw(tmp_path, f"{load},{other}", ["500,80"] * 4)


@pytest.mark.parametrize(
    ("cell", "terms", "expected_mw"),
    [
        ("-1", {}, None),
        ("-9999", {"accept_exports": True}, None),
        ("99999.9", {}, None),
        ("-250", {"accept_exports": True}, -0.25),
        ("999", {}, 0.999),
    ],
)
def test_a_marker_is_a_missing_reading(tmp_path, cell, terms, expected_mw):
    found = loads_mw(tmp_path, "kW", ["900", cell, "800", "900"], **terms)
    assert found == [0.9, expected_mw, 0.8, 0.9]
