"""Made-up records of a site with two feeds, a hall and a battery on each."""

import numpy as np
import pytest
from msgspec.structs import replace
from pytest import approx

from tests.lab.checks.test_checks import Run
from wattlease_lab.checks import judge
from wattlease_lab.driver.campus_record import BatteryLog, campus_columns, with_campus
from wattlease_lab.plant.battery import BlockRating
from wattlease_lab.plant.campus import CampusPlan, LoadStep
from wattlease_lab.record import (
    BatteryRevert,
    CampusLayout,
    DrillRecord,
    EventSent,
    FaultLine,
    InstanceStop,
    through_files,
)

BLOCKS = BlockRating(0, 2e6, 1e6, 1), BlockRating(1, 2e6, 1e6, 1)


class Feeds(Run):
    """The event of `Run` is for the site. Another takes 1 MW off feed 1, from 70 to 90 s."""

    def __init__(self):
        super().__init__()
        self.plan = CampusPlan((0, 1), BLOCKS, (), 0.0, 60.0, 0.5, 1)
        self.blocks_mw, self.reverts = np.zeros((2, len(self.t_s))), []
        self.ask("west", 60, drop_mw=1, baseline_mw=5)
        self.change(EventSent, feed=1)
        self.give(1, 1.2, 62, 91)

    def give(self, block, mw, from_s, to_s, back_s=3.0):
        times_s = [from_s, from_s + 3, to_s, to_s + back_s]
        self.blocks_mw[block] += np.interp(self.t_s, times_s, [0, mw, mw, 0])

    def step(self, feed, mw, from_s, to_s):
        steps = LoadStep(from_s, feed, mw * 1e6), LoadStep(to_s, feed, -mw * 1e6)
        self.plan = replace(self.plan, steps=self.plan.steps + steps)

    def trip(self, block, at_s):
        self.lines.append(FaultLine(at_s, "crash", "battery", [f"battery-{block}"], "begin"))

    def record(self):
        log = BatteryLog(reverts=self.reverts)
        for t_s, blocks_mw in zip(self.t_s, self.blocks_mw.T, strict=True):
            log.add(t_s, list(blocks_mw * 1e6))
        return with_campus(super().record(), self.plan, log)


def test_a_battery_keeps_a_feeds_event_and_the_files_show_it(tmp_path):
    run = Feeds()
    record = through_files(run.record(), tmp_path)
    header = (tmp_path / "meter.csv").read_text().split()[0]
    assert header.endswith("hall1_w,feed0_w,feed1_w,battery0_w,battery1_w")
    assert record.meter.between(80, 80).rows[0, [1, *range(-6, 0)]] / 1e6 == approx(
        [8.8, 5, 5, 5, 3.8, 0, 1.2]
    )
    assert record.lines(EventSent)[1].feed == 1
    judgement = judge(record, replace(run.terms, columns=tuple(campus_columns(run.plan))))
    west = judgement.figures.events[1]
    assert (judgement.findings, west.delivery, west.return_s) == ([], approx(1.2), None)


def test_cooling_is_settled_at_time_0_and_the_return_goes_by_the_servers():
    run, plain = Feeds(), Run().figures()
    run.plan = replace(run.plan, cooling_share=0.2, cooling_s=10)
    site_w = run.record().meter.power_w()
    assert (site_w[0], site_w[40 * 20]) == approx((12e6, 7.96e6 * 1.2 + 37e3), rel=1e-4)
    assert run.figures().return_s == plain.return_s


def test_the_other_feeds_battery_does_not_count_for_it():
    run = Feeds()
    run.blocks_mw = run.blocks_mw[::-1]
    assert run.rules() == {"deadline", "delivery"}


@pytest.mark.parametrize(("for_s", "rules"), [(2.9, set()), (3.2, {"deadline"})])
def test_a_step_of_other_load_excuses_the_target_and_the_ramp_for_three_seconds(for_s, rules):
    run = Feeds()
    run.step(1, 1.1, 75, 200)
    run.blocks_mw[1] += np.interp(run.t_s, [74.95 + for_s, 75 + for_s], [0, 1.1])
    assert run.rules() == rules


def test_a_step_on_another_feed_excuses_nothing_of_this_ones_target():
    run = Feeds()
    run.step(0, 0.1, 75, 200)
    run.add_mw(0.5, 76, 77, hall=1)
    assert run.rules() == {"deadline"}


def test_a_trip_excuses_the_ramp_and_not_the_target():
    run = Feeds()
    run.blocks_mw[1, run.t_s > 89] = 0
    assert run.rules() == {"deadline", "ramp"}
    run.trip(1, 89)
    assert run.rules() == {"deadline"}


@pytest.mark.parametrize(
    ("reverts_s", "rules"), [([95], set()), ([93], {"ramp"}), ([95, 94.5], {"ramp"})]
)
def test_one_blocks_revert_excuses_the_ramp_for_two_seconds(reverts_s, rules):
    run = Feeds()
    run.give(0, 1.5, 70, 95, back_s=0.2)
    run.reverts = [BatteryRevert(t_s, f"battery-{n}") for n, t_s in enumerate(reverts_s)]
    assert run.rules() == rules


def test_a_trip_is_no_excuse_for_what_only_a_servers_crash_explains():
    run = Feeds()
    run.trip(0, 5)
    run.lines.append(InstanceStop(30, "b", 2, 30, "crashed"))
    assert run.rules() == {"unpausable"}


@pytest.mark.parametrize(("mw", "rules"), [(-0.5, set()), (0.5, {"baseline"})])
def test_charging_is_left_out_of_baselines_and_discharging_is_not(mw, rules):
    run = Feeds()
    run.give(0, mw, 0, 12)
    run.give(1, -0.5, 48, 58)
    assert run.rules() == rules


@pytest.mark.parametrize("hall", [0, 1])
def test_an_event_on_a_hall_takes_free_seconds_from_its_own_feed(hall):
    run = Feeds()
    run.ask("hall", 54, drop_mw=1, baseline_mw=5, hall=hall, hold_s=2)
    run.shed(1.05, 54, 66, halls=[hall])
    figures = {x.id: x for x in judge(run.record(), run.terms).figures.events}
    assert figures["west"].true_baseline_mw == approx(5, rel=0.005)


def test_a_record_that_lacks_a_feeds_column_or_the_layout_is_incomplete():
    run = Feeds()
    record = run.record()
    history = [line for line in record.history if not isinstance(line, CampusLayout)]
    for lacking in (Run.record(run), DrillRecord(record.meter, history)):
        assert [finding.rule for finding in judge(lacking, run.terms).findings] == ["incomplete"]
