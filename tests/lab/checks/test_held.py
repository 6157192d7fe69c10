"""What the checks accept as a reason for a baseline that skips the latest seconds."""

import pytest

from tests.lab.checks.test_checks import Run
from wattlease_lab.backends.simulated.baselines import was_limited
from wattlease_lab.checks.held import held_by
from wattlease_lab.checks.windows import exchanges
from wattlease_lab.record import InstanceStop, LimitSent


@pytest.mark.parametrize(
    ("fall_mw", "until_s", "earliest_s"), [(0.2, 90, 60), (0.001, 90, 80), (0.2, 71.5, 80)]
)
def test_a_move_begins_a_hold_only_if_it_lowers_power_until_the_start(fall_mw, until_s, earliest_s):
    run = Run()
    run.ask("second", 58, drop_mw=2, baseline_mw=10, notice_s=22, hold_s=5)
    run.shed(2.04, 85, 95)
    run.lines.append(InstanceStop(70, "a", 3, 110, "moved"))
    run.add_mw(-fall_mw, 70, until_s)
    record = run.record()
    *_, second = exchanges(record.history)
    assert held_by(record, second).from_s[0] == earliest_s


@pytest.mark.parametrize(
    ("limits_mw", "limited"),
    [({55: 9}, True), ({55: 12}, False), ({15: 8, 45: 12}, False), ({15: 8, 68: 12}, True)],
)
def test_only_a_standing_limit_that_binds_lets_a_baseline_be_old(limits_mw, limited):
    run = Run()
    run.lines += [LimitSent(at_s, "s", limit_mw) for at_s, limit_mw in limits_mw.items()]
    assert was_limited(run.record(), 70, 83) == limited


def test_a_trough_as_the_save_begins_does_not_hide_that_a_move_lowers_power():
    run = Run()
    run.ask("second", 58, drop_mw=2, baseline_mw=10, notice_s=22, hold_s=5)
    run.shed(2.04, 85, 95)
    run.lines.append(InstanceStop(70, "a", 3, 110, "moved"))
    run.add_mw(-0.2, 59, 61)
    run.add_mw(-0.2, 70, 90)
    record = run.record()
    *_, second = exchanges(record.history)
    assert held_by(record, second).from_s[0] == 60
