import csv
import json
from math import sqrt

import numpy as np
import pytest

from tests.sizing.small import CONTRACT, SITE, WEEK, office_hours, run_plan
from wattlease.config.contract_events import ContractEvents

NOON = "--from", "2026-10-26 12:00", "--to", "2026-10-26 13:00", "--every", "30m"


def planned(folder, *options, **files):
    result = run_plan(folder, *options, "--format", "json", **files)
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


def firm_kw(figures):
    return next(1e3 * x["at_99_mw"] for x in figures["firm"] if x["deadline_s"] == 30)


def on_each_server(*cells, header=""):
    rows = (f"2026-10-01 00:00,,n{n},{each}\n" for n in range(1, 31) for each in cells)
    return f"start,end,servers,{header}\n" + "".join(rows)


def test_a_week_is_planned_by_the_contracts_own_clock_and_hours(tmp_path):
    plan = planned(tmp_path, *WEEK)
    assert len(plan["hours"]) == 168 and plan["moments"] == 169
    assert plan["moments_in_contract"] == sum(x["in_contract"] for x in plan["hours"]) == 40
    for hour in plan["hours"]:
        if 9 <= hour["hour"] < 17:
            assert hour["power_mw"] == pytest.approx(0.19) and firm_kw(hour) > 95
        elif hour["hour"] not in (8, 17):
            assert hour["power_mw"] == pytest.approx(0.09) and 15 < firm_kw(hour) < 40
    assert 95 < firm_kw(plan) < 30 * 5 * 0.85 and plan["met_share"] == 1
    with (tmp_path / "plan" / "hours.csv").open(encoding="utf-8-sig") as file:
        assert len(list(csv.DictReader(file))) == 168 * 6


def test_each_team_loses_what_an_even_cap_costs_its_servers(tmp_path):
    lost = 1 - sqrt(1 - 30 / (30 * 5))
    teams = planned(tmp_path, *NOON)["teams"]
    assert [(x["team"], x["servers"]) for x in teams] == [("day", 20), ("always", 10)]
    for team in teams:
        assert team["server_hours_an_event"] == pytest.approx(team["servers"] * lost, rel=0.08)
        assert team["cost_a_month"] == pytest.approx(team["server_hours_an_event"] * 3 * 2)


def test_a_short_event_costs_the_seconds_before_its_deadline_too(tmp_path):
    def lost_h(hold):
        contract = CONTRACT.replace('"30s"', '"10s"').replace('"1h"', f'"{hold}"')
        (folder := tmp_path / hold).mkdir()
        return planned(folder, *NOON, contract=contract)["teams"][0]["server_hours_an_event"]

    assert lost_h("30s") / lost_h("90s") == pytest.approx((10 + 30) / (10 + 90), rel=0.05)


def test_the_two_figures_are_those_that_so_many_of_the_moments_reached(tmp_path):
    """The twenty servers stop for the last 3 of 100 minutes."""
    jobs = office_hours().replace("17:10", "13:37")
    minutes = "--from", "2026-10-26 12:00", "--to", "2026-10-26 13:40", "--every", "1m"
    plan = planned(tmp_path, *minutes, jobs=jobs, contract=CONTRACT.replace("30kW", "60kW"))
    [firm] = (x for x in plan["firm"] if x["deadline_s"] == 30)
    assert firm["at_99_mw"] < 0.04 and firm["at_95_mw"] > 0.095
    assert plan["met_share"] == pytest.approx(0.965, abs=0.006)


def test_a_shared_server_counts_once_and_keeps_the_draw_of_a_tenant_that_never_pauses(tmp_path):
    def kw(*pauses):
        return firm_kw(planned(tmp_path, *NOON, jobs=on_each_server(*pauses, header="pause")))

    assert kw("slice", "slice", "slice") == pytest.approx(kw("slice"), rel=1e-3)
    assert kw("never") + 10 < kw("slice", "slice", "never") < kw("slice") - 10


def test_parking_counts_only_with_switches_checkpoints_and_time(tmp_path):
    store = '{ name = "s0", address = "127.0.0.1:7405" }, '
    plain = SITE.replace("stores = [", f"stores = [{store}")
    redfish = 'url = "https://{server}.invalid"\nusername = "u"\npassword_file = "/none"\n'
    switched = f"{plain}[devices.redfish]\n{redfish}"

    def gain_kw(site, size):
        jobs = on_each_server(size, header="checkpoint_gb")
        firm = planned(tmp_path, *NOON, site=site, jobs=jobs)["firm"]
        return 1e3 * (firm[-1]["at_99_mw"] - firm[2]["at_99_mw"])

    gains_kw = gain_kw(plain, "1"), gain_kw(switched, ""), gain_kw(switched, "1")
    # Ten idle servers go off, and then 28 that were throttled to 1,750 W. Two may be cut off.
    assert np.array(gains_kw) == pytest.approx([0, 10, 10 + 28 * 1.735], abs=5)


@pytest.mark.slow
def test_the_figures_do_not_depend_on_the_workers(tmp_path):
    assert planned(tmp_path, *WEEK) == planned(tmp_path, *WEEK[:-1], "2")


def test_it_shows_its_progress_and_what_it_left_out(tmp_path):
    result = run_plan(tmp_path, *NOON, jobs=on_each_server("") + "2026-10-01 00:00,,login1,\n")
    assert "2 of 2 moments" in result.stderr and "such as login1" in result.stderr
    assert "only 1 of the week's 168 hours" in result.stderr
    assert "30 kW within 30s was firm 100% of the time" in result.stdout


@pytest.mark.parametrize(
    ("options", "files", "cause"),
    [
        (NOON, {"jobs": office_hours().replace(",1,", ",2,")}, "more 'gpu' servers than the site"),
        (NOON, {"contract": CONTRACT.replace('"30kW"', "6")}, "toml:8: drop_w: a bare number"),
        (NOON, {"contract": CONTRACT.replace("09:00", "09:30")}, "toml:10: hours: "),
        (NOON, {"contract": CONTRACT.replace("mon-fri", "weekdays")}, "toml:9: days: "),
        (NOON, {"contract": "holidays = [2026-10-26]" + CONTRACT}, "none of the history falls"),
        ((), {"jobs": on_each_server("")}, "the history is too short"),
        ((*WEEK[:4], "--every", "1s"), {}, "give a longer --every"),
        (("--from", "monday"), {}, "--from: 'monday' is not a time"),
    ],
)
def test_what_cannot_be_planned_is_refused_with_the_cause(tmp_path, options, files, cause):
    result = run_plan(tmp_path, *options, **files)
    assert result.exit_code == 2 and cause in result.stderr
    assert not (tmp_path / "plan" / "plan.html").exists()


def test_days_and_hours_may_run_past_the_end_of_the_week():
    events = ContractEvents(days="Sunday to Mon", hours="23:00 - 01:00, 7-8")
    assert events.hours_of_week() == {151, 167, 0, 7, 23, 24}


def test_a_figure_of_nothing_comes_with_its_cause(tmp_path):
    def notes(jobs, site=SITE):
        plan = planned(tmp_path, *NOON, jobs=jobs, site=site)
        return [note for note in plan["notes"] if note.startswith("Nothing was firm within 30 s")]

    assert notes(office_hours()) == []
    [note] = notes(on_each_server("light,never", header="workload,pause"))
    assert "at 2 of the 2 moments" in note and "jobs that allow only caps" in note
    [note] = notes("start,end,servers\n2026-10-01 00:00,2026-10-02 00:00,1\n")
    assert "no job is running" in note
    [note] = notes(on_each_server("light", header="workload"), SITE.replace("3000", "1005"))
    assert "hardly above idle power" in note
