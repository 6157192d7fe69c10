"""A report says what was asked, who changed it, and how each set of terms fared."""

import json
import re

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.web.test_report import at, rows
from tests.web.traces import trace
from wattlease.model import api
from wattlease.model.findings import Stretch
from wattlease.model.views import Target, TermsView
from wattlease.reports.event_report import EventReport
from wattlease_lab.scenario.schema import JobGroup

ASKED = api.EventRequest("e", 10, 2220, drop_mw=6)


def amended(by, drop_mw=6, hold_s=100, **changes):
    """The grid's terms for 50 s, and then another's."""
    request, target_mw = replace(ASKED, drop_mw=drop_mw, hold_s=hold_s), 38 - drop_mw
    terms = [
        TermsView(0, ASKED, at(0), 32.0, 32.0, "grid", at(0), at(10), at(60)),
        TermsView(1, request, at(0), target_mw, target_mw, by, at(55), at(60), at(110)),
    ]
    targets = [Target(each.since, each.until, each.owed_mw) for each in terms]
    fields = {"revision": 1, "terms": terms, "targets": targets, "submitted_by": "grid"}
    return EventReport(trace(request=request, **fields | changes))


def text_of(report, selector="main"):
    tag = "main" if selector == "main" else "section"
    html = re.search(rf"(?s)<(?={tag})[^>]*{selector}.*?</{tag}>", report.page())
    return " ".join(re.sub("<[^>]+>", " ", html[0]).split())


def test_an_event_that_another_cut_back_is_not_called_kept_as_asked():
    report = amended("alice", drop_mw=1)
    verdict = text_of(report, "verdict warn")
    assert "cut back by alice" in verdict and "Promise kept" not in verdict
    assert "Asked for a drop of 6.000 MW on the whole site, within 10 s, for 37 min" in verdict
    assert "amended once by alice , to a drop of 1.000 MW, within 10 s, for 100 s" in verdict
    assert rows(report.figures_csv())[0]["eased_by"] == "alice"


@pytest.mark.parametrize(
    ("report", "names"),
    [
        (amended("grid", drop_mw=1), []),
        (amended("alice", drop_mw=6.1, hold_s=2220), []),
        (amended("alice", drop_mw=6.1), ["alice"]),
        (amended("grid", state="cancelled", cancelled_by="bob"), ["bob"]),
        (amended("grid", state="cancelled", cancelled_by="grid"), []),
    ],
)
def test_only_giving_less_than_the_submitter_asked_is_cutting_back(report, names):
    assert report.eased_by == names
    assert ("Promise kept" in text_of(report)) == (not names)


@pytest.mark.parametrize(
    ("reason", "span_s", "verdict", "each"),
    [
        ("under_limit", (10, 110), "kept", ["kept", "kept"]),
        ("over_limit", (49, 51), "missed", ["missed", "kept"]),
        ("unread", (70, 80), "unknown", ["kept", "unknown"]),
        ("mean_over", (10, 110), "missed", ["kept", "missed"]),
    ],
)
def test_each_set_is_judged_alike_on_the_page_and_in_both_tables(reason, span_s, verdict, each):
    found = [Stretch(reason, *map(at, span_s), 32.0)]
    report = amended("a;=b", drop_mw=7, verdict=verdict, evidence=found)
    table, (figures,) = rows(report.terms_csv()), rows(report.figures_csv())
    listed, shown = json.loads(figures["terms"]), text_of(report, 'id="terms"')
    assert [row["verdict"] for row in table] == [row["verdict"] for row in listed] == each
    assert [row["changed_by"] for row in listed] == ["grid", "a;=b"]
    assert [row["delivery"] for row in listed] == pytest.approx([6.284 / 6, 6.3 / 7], rel=1e-3)
    for row in listed:
        cells = "{owed_mw:.3f} MW {mean_mw:.3f} MW {delivery:.1%} {verdict}".format(**row)
        assert cells in shown
    assert "2030-07-01 12:00:55.0 UTC" in shown
    assert ('id="evidence"' in report.page()) == (verdict != "kept")
    for label, column in (("Target as stated", "target_mw"), ("Mean target", "owed_mw")):
        assert f"{label} {float(figures[column]):.3f} MW" in text_of(report)


def test_the_sets_of_a_real_event_make_up_its_energy():
    live = LiveSite(jobs=(JobGroup("work", 18),))
    live.event("e", 5, hold_s=40, drop_mw=0.01)
    live.wait(20)
    assert live.ask(api.AmendEvent("e", 1, drop_mw=0.03, within_s=5)).accepted
    live.wait(45)
    report = EventReport(live.ask(api.GetTrace("e")))
    assert [(it.drop_mw, it.verdict) for it in report.terms] == [(0.01, "kept"), (0.03, "kept")]
    assert all(it.delivery >= 1 for it in report.terms)
    assert sum(it.delivered_mwh for it in report.terms) == pytest.approx(
        report.figures.delivered_mwh
    )


def test_a_limit_that_sheds_nothing_is_not_charged_for_routine_checkpoints():
    live = LiveSite(jobs=(JobGroup("work", 18, checkpoint_every_s=20),))
    assert live.event("e", 5, hold_s=30, limit_mw=1.0).result == "accepted"
    live.wait(60)
    traced = live.ask(api.GetTrace("e"))
    assert (traced.complete, traced.costs) == (True, [])


@pytest.mark.parametrize(
    ("later", "kept", "beside"),
    [
        ({"samples": [], "costs": []}, ["report.html", "samples.csv", "jobs.csv"], 1),
        ({"costs": []}, ["report.html", "jobs.csv"], 1),
        ({"samples": trace().samples[::2]}, ["report.html", "samples.csv"], 2),
        ({"samples": trace(range(-10, 140)).samples}, [], 0),
    ],
    ids=["dropped", "grid token", "thinned", "grown"],
)
def test_pulling_a_report_again_loses_nothing(tmp_path, later, kept, beside):
    first = EventReport(trace())
    before = {path: path.read_bytes() for path in first.write(tmp_path).written}
    saved = EventReport(replace(trace(), figures=first.figures, **later)).write(tmp_path)
    assert saved.kept == [tmp_path / f"evening-{part}" for part in kept]
    assert all(path.read_bytes() == before[path] for path in saved.kept)
    assert len(list(tmp_path.iterdir())) == len(before) + beside


def test_another_sites_report_is_not_written_over(tmp_path):
    EventReport(replace(trace(), site="north")).write(tmp_path)
    with pytest.raises(FileExistsError, match="another site"):
        EventReport(replace(trace(), site="south")).write(tmp_path)


def test_an_amendments_own_deadline_is_the_one_that_is_stated():
    live = LiveSite()
    live.ask(api.SubmitEvent(api.EventRequest("e", 10, 300, drop_mw=0.01)))
    live.wait(15)
    assert live.ask(api.AmendEvent("e", 1, drop_mw=0.02, within_s=60)).accepted
    report = EventReport(live.ask(api.GetTrace("e")))
    assert [row["within_s"] for row in rows(report.terms_csv())] == ["", "60"]
    assert "20.000 kW, within 60 s of the amendment" in text_of(report)


def test_that_deadline_is_still_stated_after_an_extension():
    live = LiveSite()
    live.ask(api.SubmitEvent(api.EventRequest("e", 10, 300, drop_mw=0.01)))
    live.wait(15)
    assert live.ask(api.AmendEvent("e", 1, drop_mw=0.02, within_s=60)).accepted
    assert live.ask(api.AmendEvent("e", 2, hold_s=400)).accepted
    assert live.ask(api.AmendEvent("e", 3, drop_mw=0.015)).accepted
    assert [terms.within_s for terms in live.ask(api.GetEvent("e")).terms] == [None, 60, 60, None]


def test_saved_figures_of_each_set_of_terms_outlast_the_samples(tmp_path):
    report = amended("alice", drop_mw=1)
    saved = {path: path.read_bytes() for path in report.write(tmp_path).written}
    EventReport(replace(report.trace, samples=[], figures=report.figures)).write(tmp_path)
    assert [path.name for path in saved if path.read_bytes() != saved[path]] == []
