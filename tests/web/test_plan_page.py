import pytest

from tests.sizing.small import WEEK, office_hours, run_plan
from tests.web.browsing import text_of, tone

TEAM = "<img src=x onerror=alert(1)>" + "w" * 30
PHONE = {"width": 360, "height": 740}
FILLS = "(path, [x, y]) => path.isPointInFill(new DOMPoint(x, y))"


@pytest.mark.full
def test_a_plans_page_plots_the_week_and_fits_a_phone(page, tmp_path):
    assert run_plan(tmp_path, *WEEK, jobs=office_hours(TEAM)).exit_code == 0
    page.goto((tmp_path / "plan" / "plan.html").as_uri())
    assert tone(page) == "good" and "30 kW was firm 100%" in text_of(page, "#verdict")
    assert TEAM in text_of(page, "#teams") and page.locator("img").count() == 0
    assert page.locator("figure").count() == 6
    bars = page.locator("figure .at-99").nth(3)
    assert [bars.evaluate(FILLS, [hour, 70]) for hour in (3.5, 12.5)] == [False, True]
    page.get_by_text("Monday", exact=True).click()
    assert "23:00" in text_of(page, "#hours")
    for size in (page.viewport_size, PHONE):
        page.set_viewport_size(size)
        assert page.evaluate("document.documentElement.scrollWidth") <= size["width"]
        box = bars.bounding_box()
        assert box["width"] > 0.6 * size["width"] and box["height"] > 50
