import csv
import io
import json
import ssl
from datetime import timedelta

import httpx
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.api.fakes import NOON
from tests.web.traces import MARKUP, NAMES, trace
from wattlease.cli.main import app
from wattlease.model.api import EventRequest, Problem
from wattlease.model.views import Departures, Period, Target
from wattlease.reports.event_report import PARTS, PLOTTED_SPANS, EventReport, file_name

MEAN_MW = 31.7 + 0.8 / 101


def rows(text):
    return list(csv.DictReader(io.StringIO(text.removeprefix("\ufeff"))))


def test_the_figures_of_a_known_trace():
    figures = EventReport(trace()).figures
    assert figures.time_to_target_s == 3
    assert figures.delivery == pytest.approx((38 - MEAN_MW) / 6)
    assert figures.delivered_mwh == pytest.approx((38 - MEAN_MW) * 100 / 3600)
    assert figures.worst_excess_mw == pytest.approx(0.5)
    assert figures.ramp_mw_per_s == pytest.approx(0.8)
    assert figures.work_lost == pytest.approx(0.04)
    assert figures.recovery_s == 8
    assert figures.estimated_share == pytest.approx(1.6 * 50 / 101 / MEAN_MW)
    assert (figures.window_s, figures.unsampled_s) == (100, 0)


def test_the_ramp_is_found_in_samples_more_than_a_second_apart():
    figures = EventReport(trace([1.02 * step for step in range(130)])).figures
    assert figures.ramp_mw_per_s == pytest.approx(0.8)


def test_no_energy_is_claimed_for_time_that_was_not_sampled():
    figures = EventReport(trace([*range(-10, 31), *range(60, 91)])).figures
    assert figures.unsampled_s == 30 + 20
    assert figures.delivered_mwh == pytest.approx(6.3 * 50 / 3600)


def test_a_thinned_part_is_no_gap_and_keeps_its_weight():
    thinned = trace([*range(-10, 60, 4), *range(60, 130)])
    figures = EventReport(thinned).figures
    assert figures.unsampled_s == 0
    assert figures.estimated_share == pytest.approx(1.6 * 50 / 101 / MEAN_MW, rel=0.05)


def test_an_open_window_counts_only_so_far():
    figures = EventReport(trace(range(-10, 41), state="holding", verdict="pending")).figures
    assert (figures.window_s, figures.unsampled_s, figures.recovery_s) == (30, 0, None)


@pytest.mark.parametrize(
    ("next_s", "verdict", "explained"),
    [(11, "kept", True), (9, "kept", False), (11, "missed", False)],
)
def test_a_kept_event_whose_first_low_sample_is_past_the_deadline_says_why(
    next_s, verdict, explained
):
    report = EventReport(trace([*range(-10, 1), *range(next_s, 130)], verdict=verdict))
    assert report.figures.time_to_target_s == next_s
    assert ("so this reads late" in report.page()) == explained


def test_a_target_that_is_never_reached_has_no_time():
    report = EventReport(trace(target_mw=30.0, verdict="missed"))
    assert report.figures.time_to_target_s is None
    assert "Promise missed" in report.page()


@pytest.mark.parametrize(
    "odd",
    [
        trace([]),
        trace([5]),
        trace([50]),
        trace(result="refused", state="refused", verdict="none", target_mw=None, feasible_mw=2.0),
        trace(target_mw=40.0),
        trace(state="cancelled", verdict="none", end=trace().event.start),
    ],
    ids=["empty", "early", "single", "refused", "no drop", "cancelled before due"],
)
def test_every_part_is_made_for_an_unusual_event(odd):
    report = EventReport(odd)
    assert all(render(report) for render in PARTS.values())
    assert "nan" not in report.figures_csv()


def test_samples_are_split_into_measured_and_estimated():
    (sample,) = (row for row in rows(EventReport(trace()).samples_csv()) if row["t_s"] == "20")
    assert sample == {
        "at": "2030-07-01T12:00:20.000+00:00",
        "t_s": "20",
        "in_window": "1",
        "power_mw": "31.7",
        "measured_mw": "30.1",
        "estimated_mw": "1.6",
        "work_share": "0.96",
        "owed_mw": "32",
        "shared_mw": "0",
    }


def test_names_stay_text_in_the_tables_and_the_page():
    report = EventReport(trace(id=MARKUP))
    written = [row["job"] for row in rows(report.jobs_csv())][::-1]
    assert written == [MARKUP, *(f"'{name}" for name in NAMES[1:6]), 'a,"b"', "x;'=1+1", "größe"]
    assert rows(EventReport(trace(id="=1+1")).figures_csv())[0]["id"] == "'=1+1"
    assert "<script>alert" not in report.page()


def at(t_s):
    return NOON + timedelta(seconds=t_s)


def test_a_failover_costs_no_energy():
    figures = EventReport(trace([*range(-10, 70), *range(73, 130)])).figures
    assert figures.unsampled_s == 0
    assert figures.delivered_mwh == pytest.approx(6.3 * 100 / 3600, rel=0.002)


def test_each_part_of_an_amended_window_is_held_to_its_own_target():
    targets = [Target(at(10), at(60), 33.0), Target(at(60), at(110), 32.0)]
    report = EventReport(trace(revision=1, targets=targets))
    assert report.figures.owed_mw == pytest.approx(32.5)
    assert report.figures.worst_excess_mw == pytest.approx(-0.3)
    assert report.figures.delivery == pytest.approx((38 - MEAN_MW) / 5.5, rel=1e-3)
    owed = {row["t_s"]: row["owed_mw"] for row in rows(report.samples_csv())}
    assert [owed[t_s] for t_s in ("5", "50", "70")] == ["", "33", "32"]
    assert "after 1 amendment." in report.page()


def test_a_booked_drop_counts_from_the_load_at_its_start():
    report = EventReport(trace(baseline_mw=40.0, target_mw=34.0, fallen_mw=2.0))
    assert report.figures.delivery == pytest.approx((38 - MEAN_MW) / 6)
    assert report.figures.delivered_mwh == pytest.approx((38 - MEAN_MW) * 100 / 3600)
    assert "Load at the start" in report.page()


def test_a_baseline_that_the_grid_gave_is_called_its_own():
    report = EventReport(trace(request=EventRequest("e", 10, 100, drop_mw=6, baseline_mw=38)))
    assert rows(report.figures_csv())[0]["baseline_by"] == "grid"
    assert "The grid&#39;s own" in report.page()


def test_the_released_columns_keep_their_places():
    header = next(iter(rows(EventReport(trace()).figures_csv())))
    assert list(header)[22:26] == ["window_s", "unsampled_s", "source", "complete"]


def test_every_part_is_made_without_the_jobs_costs():
    report = EventReport(replace(trace(), costs=[]))
    assert not any(NAMES[-1] in render(report) for render in PARTS.values())
    assert report.figures == EventReport(trace()).figures


def test_a_long_plot_is_thinned_without_losing_its_excess():
    page = EventReport(trace(range(-10, 50_000))).page()
    plot = json.loads(page.split('id="plot">')[1].split("</script>")[0])
    assert len(plot["power"]) <= 2 * PLOTTED_SPANS
    assert 32.5 in plot["power"]


def test_no_id_leaves_the_folder_or_takes_another_ids_files():
    names = {file_name(id, "jobs.csv") for id in ("../x", "..\\x", "_x", "-rf", 'a"b', "é" * 200)}
    assert len(names) == 6
    assert not any(set(name) & set('/\\"') or name[0] in "-." or len(name) > 99 for name in names)


def test_the_command_writes_the_files_and_prints_the_figures(cluster, tmp_path):
    cluster.answer(lambda _: trace())
    cluster.profile().write(tmp_path / "client.toml")
    options = ["--config", str(tmp_path / "client.toml"), "--out", str(tmp_path / "proof")]
    result = CliRunner().invoke(app, ["event", "report", "evening", *options])
    assert (result.exit_code, "104.9%" in result.stdout) == (0, True)
    assert {path.name for path in (tmp_path / "proof").iterdir()} == {f"evening-{p}" for p in PARTS}


def test_a_report_needs_a_token_and_the_page_does_not(cluster):
    cluster.answer(lambda asked: trace(id="a/b") if asked.id == "a/b" else Problem("not_found", ""))
    with httpx.Client(
        base_url=f"https://{cluster.addresses[0]}",
        verify=ssl.create_default_context(cafile=cluster.ca_file),
        trust_env=False,
    ) as http:
        assert "default-src 'none'" in http.get("/").headers["Content-Security-Policy"]
        paths = ["/page/context", "/v1/events/a%2Fb/report/jobs.csv"]
        assert [http.get(path).status_code for path in paths] == [401, 401]
        http.headers["Authorization"] = f"Bearer {cluster.secrets['read']}"
        assert len(rows(http.get(paths[1]).text)) == len(NAMES)
        missing = ["/v1/events/b/report/jobs.csv", "/v1/events/a%2Fb/report/x", "/page/page.py"]
        assert [http.get(path).status_code for path in missing] == [404] * 3


@pytest.mark.full
def test_the_page_draws_its_plot_with_no_other_file(page, tmp_path):
    path, *_ = EventReport(replace(trace(id=MARKUP), complete=False)).write(tmp_path).written
    asked = []
    page.on("request", lambda request: asked.append(request.url))
    page.goto(path.as_uri())
    page.wait_for_selector("#chart canvas")
    assert page.inner_text("h1") == f"Event report: {MARKUP}"
    assert page.locator("#jobs bdi").all_text_contents() == list(NAMES[::-1])
    assert "not complete" in page.inner_text("main")
    assert asked == [path.as_uri()]


def show(page, shown, folder):
    page.goto(EventReport(shown).write(folder).written[0].as_uri())
    page.wait_for_selector("#chart canvas")


@pytest.mark.full
@pytest.mark.parametrize(
    ("changes", "tone", "words"),
    [
        ({"verdict": "missed", "target_mw": 31.0}, "bad", "Promise missed"),
        ({"verdict": "missed", "fell_short": True}, "bad", "Mean power in the window was over"),
        ({"verdict": "unknown", "unwatched": True}, "warn", "No verdict"),
    ],
    ids=["missed", "short", "unknown"],
)
def test_a_promise_that_was_not_shown_kept_is_not_green(page, tmp_path, changes, tone, words):
    show(page, trace(**changes), tmp_path)
    assert words in page.inner_text(f".verdict.{tone}")
    assert "kept" not in page.inner_text(".verdict")


@pytest.mark.full
def test_a_report_from_a_site_meter_says_so_and_how_to_check_its_baseline(page, tmp_path):
    metered = replace(
        trace(),
        site_meter=True,
        site=MARKUP,
        baseline_periods=[Period(at(-70), at(-60), 38.0)],
        departures=[Departures("parked", 3, 48, at(-30), at(-20))],
    )
    show(page, metered, tmp_path)
    assert "by the site meter" in page.inner_text("main")
    assert page.inner_text("#site") == f"Site {MARKUP}"
    checks = page.inner_text("#baseline")
    assert "from 2030-07-01 11:58:50.0 UTC to 2030-07-01 11:59:00.0 UTC" in checks
    assert "Jobs parked" in checks
