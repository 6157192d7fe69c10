"""Made-up records of two sites, added up and judged as one fleet."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from tests.lab.checks.test_checks import Run, slow_at
from tests.lab.checks.test_grid_limits import Flat
from wattlease_lab.checks import judge
from wattlease_lab.checks.findings import FleetSiteTerms
from wattlease_lab.fleet_record import sum_records
from wattlease_lab.record import (
    CopiesAudit,
    EventAnswer,
    EventSent,
    FaultLine,
    InstanceStart,
    StatusRead,
    read_record,
    write_record,
)


class TwoSites(Run):
    """Each draws 10 MW. The fleet's event takes 2 MW from 15 to 45 s, all of it from site 0."""

    def __init__(self):
        super().__init__()
        self.change(EventAnswer, baseline_mw=20, target_mw=18)
        self.sites = [Flat(), Flat()]
        self.sites[0].shed(2.04, 15, 45)
        self.sites[1].t_s += 0.01
        sites = FleetSiteTerms(2000, 1.0), FleetSiteTerms(2000, 1.0)
        self.terms = replace(self.terms, ramp_mw_per_s=np.inf, sites=sites)

    def record(self):
        own = [
            x
            for x in super().record().history
            if isinstance(x, EventSent | EventAnswer | StatusRead)
        ]
        return sum_records([site.record() for site in self.sites], own)

    def states(self, at_s, baseline_mw):
        self.refuse("second", at_s, drop_mw=19, feasible_mw=1)
        self.change(EventAnswer, baseline_mw=baseline_mw)


def local_event(fleet, delivered_mw=3.02):
    site = fleet.sites[1]
    site.ask("local", 55, drop_mw=3, baseline_mw=10)
    site.shed(delivered_mw, 55, 85)


def test_the_sum_has_a_column_for_each_site_and_its_number_in_each_name(tmp_path):
    fleet = TwoSites()
    local_event(fleet)
    fleet.sites[1].lines.append(FaultLine(3, "kill", "store", ["store-0"], "begin"))
    fleet.sites[0].audit = fleet.sites[1].audit = [CopiesAudit(100, 0, 2)]
    write_record(fleet.record(), tmp_path)
    header = (tmp_path / "meter.csv").read_text().partition("\n")[0]
    lines = [json.loads(line) for line in (tmp_path / "history.jsonl").read_text().splitlines()]
    assert header.endswith("off_servers,site0_w,site1_w")
    assert {line["job"] for line in lines if "job" in line} == {"0/a", "0/b", "1/a", "1/b"}
    assert [line["site"] for line in lines if line["type"] in ("fault", "event_sent")] == [
        1,
        None,
        1,
    ]
    assert lines[-1]["single"] == 4
    judged = judge(read_record(tmp_path), fleet.terms)
    assert judged.findings == []
    assert judged.figures.site_ramps_mw_per_s == pytest.approx([0.51, 0.755])
    assert [event.work_lost for event in judged.figures.events] == pytest.approx([0.025] * 2, 0.01)


def one_rises_as_the_other_falls(fleet):
    fleet.sites[0].add_mw(-1.5, 70, 101)
    fleet.sites[1].add_mw(1.5, 70, 101)


def the_wrong_site_delivers(fleet):
    local_event(fleet, delivered_mw=0)
    fleet.sites[0].shed(3.02, 55, 85)


@pytest.mark.parametrize(
    ("plant", "rules"),
    [
        (one_rises_as_the_other_falls, {"ramp"}),
        (lambda fleet: fleet.sites[1].shed(3.9, 15, 45), set()),
        (lambda fleet: fleet.sites[1].add_mw(0.6, 30, 30.2), {"deadline"}),
        (the_wrong_site_delivers, {"deadline", "delivery"}),
        (lambda fleet: fleet.sites[1].kept.put(range(1200, 1211), False), {"incomplete"}),
        (lambda fleet: fleet.sites[1].kept.fill(False), {"incomplete"}),
        (lambda fleet: fleet.sites[1].audit.clear(), {"incomplete"}),
        (lambda fleet: fleet.sites.pop(), {"incomplete"}),
        (lambda fleet: slow_at(35)(fleet.sites[0]), {"least speed"}),
        (lambda fleet: fleet.sites[1].paused_unpausable.put(700, 1), {"unpausable"}),
        (lambda fleet: fleet.sites[0].lines.append(CopiesAudit(50, 1, 0)), {"copies"}),
        (
            lambda fleet: fleet.sites[1].lines.append(InstanceStart(9, "b", 9, 0, False)),
            {"instances"},
        ),
        (lambda fleet: fleet.lines.append(StatusRead(50, 49.9, [])), {"reads"}),
    ],
)
def test_a_planted_break_at_one_site_is_found_in_the_sum(plant, rules):
    plant(fleet := TwoSites())
    assert fleet.rules() == rules


@pytest.mark.parametrize(
    ("at_s", "baseline_mw", "rules"),
    [(40, 20, set()), (40, 18, {"baseline"}), (80, 20, set()), (80, 17, {"baseline"})],
)
def test_each_site_has_its_own_free_seconds(at_s, baseline_mw, rules):
    local_event(fleet := TwoSites())
    fleet.states(at_s, baseline_mw)
    assert fleet.rules() == rules


def test_a_site_that_took_no_share_stays_free():
    fleet = TwoSites()
    fleet.sites[1].add_mw(-0.4, 20, 101)
    fleet.states(40, 19.6)
    assert fleet.rules() == set()


@pytest.mark.parametrize(
    ("cut", "baseline_mw", "rules"),
    [(True, 20, set()), (True, 19, {"baseline"}), (False, 19, set()), (False, 20, {"baseline"})],
)
def test_a_cut_sites_baseline_is_the_last_that_it_reported(cut, baseline_mw, rules):
    fleet = TwoSites()
    fleet.sites[1].lines += [FaultLine(70, "cut", "link", ["link"], "begin")] * cut
    fleet.sites[1].add_mw(-1, 75, 101)
    fleet.states(90, baseline_mw)
    assert fleet.rules() == rules
