"""A rehearsal's record, held to each rule of a grid program."""

from collections.abc import Iterator

import numpy as np
from msgspec import Struct

from wattlease.model.presets import Preset
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.firings import Firing, booked, firings
from wattlease_lab.checks.reserves import LEAST_SCORE, ReserveFigures, measure
from wattlease_lab.record import DrillRecord, MeterTrace

FALSE_SHARE = 0.5
"""Of the reserve. Jobs' own swings move a site by much less."""
RELEASE_S = 5.0
"""Power comes back within the ramp limit, so a release takes a moment to show."""


class RuleResult(Struct):
    rule: str
    measured: str
    passed: bool


def rule_results(record: DrillRecord, preset: Preset, findings: list[Finding]) -> list[RuleResult]:
    """`findings` are the drill's own."""
    if not (measured := measure(record)):
        why = f": {findings[0].message}" if findings else ""
        return [RuleResult("the reserve is accepted", f"no answer{why}", False)]
    figures, fired = measured[-1], firings(record)
    if not fired:
        _, answer = list(booked(record))[-1]
        offer = f"refused; {figures.feasible_mw or 0:.4g} MW is feasible: {answer.reason}"
        return [RuleResult("the reserve is accepted", offer, False)]
    others = [each.message for each in findings if each.rule != "response"]
    return [
        RuleResult("the reserve is accepted", f"{figures.mw:.4g} MW", True),
        _graze(record.meter, fired[0], preset),
        *_response(figures, preset),
        *(_release(record.meter, fired[0], preset) if preset.recovered_s else ()),
        RuleResult("no other promise breaks", others[0] if others else "none did", not others),
    ]


def _graze(meter: MeterTrace, firing: Firing, preset: Preset) -> RuleResult:
    """A false firing costs work as well as power. For a share it is too small to show."""
    armed = meter.between(firing.sent.from_s, firing.at_s - 1)
    dip = (firing.baseline_mw - armed.power_w().min() / 1e6) / firing.sent.mw
    fired = dip > FALSE_SHARE and bool(armed.column("paused_servers").any())
    rule = f"a graze just above {preset.trigger_hz:g} Hz fires nothing"
    return RuleResult(rule, f"power dipped by {max(dip, 0):.1%} of the reserve", not fired)


def _response(figures: ReserveFigures, preset: Preset) -> Iterator[RuleResult]:
    lowest, mean = figures.lowest or 0.0, figures.mean or 0.0
    owed = f"from {preset.deadline_s:g} s on"
    yield RuleResult(f"at least {LEAST_SCORE:.0%} {owed}", f"{lowest:.1%}", lowest >= LEAST_SCORE)
    yield RuleResult("at least 100% on average", f"{mean:.1%}", mean >= 1)
    highs = {"once settled": figures.settled_high, "in any second": figures.peak}
    for when, high in list(highs.items())[: 1 if preset.may_overshoot else 2]:
        passed, shown = high is not None and high <= preset.most, f"{high or np.nan:.1%}"
        yield RuleResult(f"at most {preset.most:.0%} {when}", shown, passed)


def _release(meter: MeterTrace, firing: Firing, preset: Preset) -> Iterator[RuleResult]:
    after = meter.between(firing.end_s, np.inf)
    held_s = after.t_s[firing.baseline_mw - after.power_w() / 1e6 >= LEAST_SCORE * firing.sent.mw]
    took_s = float(held_s.max(initial=firing.end_s)) - firing.end_s
    passed = preset.recovered_s <= took_s <= preset.recovered_s + RELEASE_S
    rule = f"released {preset.recovered_s:g} s after recovery, or within {RELEASE_S:g} s more"
    yield RuleResult(rule, f"after {took_s:.1f} s", passed)
