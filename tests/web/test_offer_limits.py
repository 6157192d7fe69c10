"""The page's tables of what limits an offer."""

import pytest

from tests.web.browsing import script, text_of, visit, wait_for
from wattlease.model import views
from wattlease.model.offer_limits import OfferLimit

pytestmark = pytest.mark.full


@pytest.mark.parametrize(
    ("asked", "place"), [("GetOffer", "#offer-limits"), ("GetReserveOffer", "#reserve-limits")]
)
def test_each_deadline_has_its_parts_and_their_sum(page, cluster, asked, place):
    idle, late = OfferLimit("idle", 9, "<b>idle</b>", "park"), OfferLimit("late", 5, "late", "wait")
    firm = [views.Firm(1, 24, "x", limits=[idle, late]), views.Firm(10, 29, "y", limits=[idle])]
    script(cluster, **{asked: views.Offer(None, 38, firm)})
    page.set_viewport_size({"width": 360, "height": 740})
    visit(page, cluster)
    page.click(f"details:has({place}) summary")
    shown = " ".join(wait_for(page, place, "To free: wait.").split())
    assert shown.startswith("<b>idle</b> To free: park. 9.00 MW late To free: wait. 5.00 MW")
    assert "The firm drop 24.00 MW The baseline 38.00 MW" in shown
    page.select_option(f"{place}-within", "10")
    assert "29.00 MW" in text_of(page, place) and "late" not in text_of(page, place)
    assert page.evaluate("document.documentElement.scrollWidth") <= 360
