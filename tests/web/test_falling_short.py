"""Neither the page nor a statement shows a shortfall as a promise that is kept, or still on."""

import pytest
from msgspec.structs import replace

from tests.api.fakes import NOON, RESERVE, SPANS, event_view
from tests.settlement.october import CONTRACT, event, meter_file, october, settled
from tests.settlement.test_stated_drops import DUE, QUARTER, stated
from tests.web.browsing import script, status_with, text_of, tone, visit, wait_for
from tests.web.test_forms import open_form
from tests.web.traces import trace
from wattlease.ledger.records import Step
from wattlease.model import api
from wattlease.model.chronicle import StatedEvent, Statement
from wattlease.model.standing_views import StatedLimit
from wattlease.reports import statement
from wattlease.reports.event_report import EventReport
from wattlease.reports.settlement import parts

pytestmark = pytest.mark.full

ORDER = api.EventRequest("order", 10, 100, limit_mw=20, mandatory=True)
PART_FIRM = {"target_mw": 32, "ordered_mw": 20, "feasible_mw": 6}
NOTE_DRAWING = """
window.drawn = { labels: {}, shade: null };
const pen = CanvasRenderingContext2D.prototype;
const { fillText, fillRect } = pen;
pen.fillText = function (text, x, y) {
  drawn.labels[text.replace(/\\s/g, " ")] = y / this.canvas.height;
  fillText.call(this, text, x, y);
};
pen.fillRect = function (...box) {
  const style = getComputedStyle(document.body);
  const isIt = (tone) => style.getPropertyValue(`--${tone}`).trim() === this.fillStyle;
  drawn.shade = ["good", "warn", "bad"].find(isIt);
  fillRect.apply(this, box);
};
"""


def open_file(page, folder, text):
    (folder / "page.html").write_bytes(text.encode())
    page.goto((folder / "page.html").as_uri())


def drawn(page):
    """The tone of the chart's window, and how far down the chart each label stands."""
    while not (found := page.evaluate("drawn"))["shade"]:
        page.wait_for_timeout(50)
    return found["shade"], found["labels"]


@pytest.mark.parametrize(
    ("events", "limits", "headline", "colour"),
    [
        ("kept none", "", "1 kept, 0 missed, 0 short, 0 unknown", "good"),
        ("kept short short short", "", "1 kept, 0 missed, 3 short, 0 unknown", "bad"),
        ("kept", "short", "1 kept, 0 missed, 1 short, 0 unknown", "bad"),
        ("kept unknown", "", "1 kept, 0 missed, 0 short, 1 unknown", "warn"),
        ("kept pending", "", "1 kept, 0 missed, 0 short, 0 unknown, 1 to come", "busy"),
    ],
)
def test_a_statements_headline_counts_each_verdict(
    page, tmp_path, events, limits, headline, colour
):
    rows = [StatedEvent("e", None, None, NOON, NOON, x, 6, 1) for x in events.split()]
    standing = [StatedLimit("s", None, 26, replace(SPANS[0], verdict=x)) for x in limits.split()]
    month = Statement("test", "2030-07", True, rows, [], 0, 744, 27_000, standing)
    open_file(page, tmp_path, statement.page(month))
    assert (text_of(page, ".verdict strong"), tone(page, ".verdict")) == (headline, colour)


def test_a_settled_month_with_a_short_verdict_is_not_green_for_lack_of_a_penalty(page, tmp_path):
    month = settled(october(), meter_file(tmp_path), CONTRACT)._replace(penalties=[], notes=[])
    for verdict, colour in (("kept", "good"), ("short", "bad")):
        for each in month.statement.events:
            each.verdict = verdict
        open_file(page, tmp_path, parts.page(month))
        assert tone(page, ".verdict") == colour and f"2 {verdict}" in text_of(page, ".verdict")


@pytest.mark.parametrize(
    ("changes", "shade"),
    [(PART_FIRM, "warn"), ({"target_mw": 32, "eased_by": ["ops"]}, "warn"), ({}, "good")],
)
def test_a_running_window_is_green_only_if_all_that_was_asked_is_promised(
    page, cluster, changes, shade
):
    page.add_init_script(NOTE_DRAWING)
    script(cluster, GetStatus=status_with(event_view(ORDER, **changes)))
    visit(page, cluster)
    shaded, labels = drawn(page)
    assert (shaded, "ordered 20.00 MW" in labels) == (shade, changes is PART_FIRM)


@pytest.mark.parametrize(("verdict", "shade"), [("short", "bad"), ("kept", "good")])
def test_a_report_draws_the_level_that_was_ordered(page, tmp_path, verdict, shade):
    page.add_init_script(NOTE_DRAWING)
    report = EventReport(trace(request=ORDER, verdict=verdict, **PART_FIRM))
    open_file(page, tmp_path, report.page())
    shaded, labels = drawn(page)
    assert shaded == shade and labels["target 32.00 MW"] < labels["ordered 20.00 MW"] < 0.9


@pytest.mark.parametrize(
    ("state", "left_mw", "says"),
    [
        ("armed", 12, "The site drops 12.00 MW within 1 s, for 30 s."),
        ("armed", 7, "Only 7.00 MW of its 12.00 MW is sure now."),
        ("recovering", 3.009, "Only 3.00 MW of its 12.00 MW is sure now."),
        ("recovering", 12, "It is not known how much of its 12.00 MW is sure now."),
        ("armed", None, "It is not known how much of its 12.00 MW is sure now."),
        ("firing", 12, "It is firing already."),
    ],
)
def test_a_call_promises_only_what_is_sure(page, cluster, state, left_mw, says):
    reserve = replace(RESERVE, id="ffr", state=state, left_mw=left_mw)
    script(cluster, GetStatus=status_with(reserves=[reserve]))
    visit(page, cluster)
    page.get_by_role("button", name="Call", exact=True).click()
    assert text_of(page, "#confirm-reserve-effect").startswith(says)


@pytest.mark.parametrize(("by", "word"), [("ops", "withdrawn"), (None, "ended")])
def test_a_reserve_that_only_finishes_its_firing_does_not_look_live(page, cluster, by, word):
    open_form(page, cluster)
    fields = {"mw": "12 MW", "within": "1", "hold": "30", "end": "2030-07-01T21:00"}
    for name, value in fields.items():
        page.fill(f"[name=reserve-{name}]", value)
    page.click("#book-preview")
    page.click("#book-send")
    wait_for(page, "#book-outcome", "” is ")
    script(cluster, GetStatus=status_with(reserves=[replace(RESERVE, state="armed")]))
    wait_for(page, "#reserves", "armed")
    over = replace(RESERVE, cancelled_by=by, period=None, left_mw=None)
    script(cluster, GetStatus=status_with(reserves=[over]))
    shown = wait_for(page, "#reserves", "firing")
    assert word in shown and "left" not in shown
    assert (page.locator("#reserves button").count(), text_of(page, "#book-outcome")) == (0, "")


def test_an_amended_events_row_has_its_mean_drop(page, tmp_path):
    record = event("e", DUE, 60, limit_mw=25)
    record.steps = [Step(QUARTER, 29e6)]
    open_file(page, tmp_path, statement.page(stated(record)))
    assert "for 60 min\t7.000 MW" in text_of(page, "#events")
