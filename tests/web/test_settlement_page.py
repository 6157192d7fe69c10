"""A settled month's page, as the command writes it, in a real browser."""

import pytest
from msgspec.structs import replace

from tests.settlement.october import CONTRACT, meter_file, october, settled
from tests.web.traces import MARKUP
from wattlease.reports.settlement.parts import SETTLEMENT_PARTS

pytestmark = pytest.mark.full


@pytest.mark.parametrize("width", [1280, 360])
def test_it_fits_the_screen_and_names_stay_text(page, tmp_path, width):
    name = MARKUP + "W" * 80
    contract = replace(CONTRACT, name=name, currency=MARKUP)
    month = settled(october(name, name), meter_file(tmp_path), contract)
    (tmp_path / "page.html").write_bytes(SETTLEMENT_PARTS["statement.html"](month).encode())
    page.set_viewport_size({"width": width, "height": 800})
    page.goto((tmp_path / "page.html").as_uri())
    assert page.text_content("#due") == f"41,335.22 {MARKUP} due from the grid"
    for place in ("header", "#costs", ".run >> nth=1"):
        assert name in page.text_content(place)
    assert page.locator("img, script").count() == 0
    starts = page.locator(".run td:first-child").all_text_contents()
    assert starts == ["Sun 02:30 CEST", "Sun 02:00 CET", "Tue 17:00 CET", "Tue 17:30 CET"]
    assert page.locator(".short").all_text_contents() == ["0.333"]
    for part in page.locator("html, .panel").all():
        assert part.evaluate("it => it.scrollWidth <= it.clientWidth")
    box = page.locator(".short").bounding_box()
    assert box["x"] >= 0 and box["x"] + box["width"] <= width
