"""The simulator holds the leader's bounds and baselines to the truth, and catches planted bugs."""

from dataclasses import replace as with_fields

import numpy as np
import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.planted import replica
from tests.lab.backends.simulated.sites import cut, site
from wattlease.control.leader import Leader
from wattlease.control.metering.baselines import Baselines
from wattlease.control.servers.envelope import Envelope
from wattlease.control.servers.estimator import Estimator
from wattlease.control.servers.standing import Muster
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.parts import PRODUCTION, Parts
from wattlease_lab.backends.simulated.plan import SimFault, SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.checks.baseline import tolerance
from wattlease_lab.scenario.schema import JobGroup, ScenarioEvent, ScenarioFault


class BootsCountAsOff(Envelope):
    @property
    def dark(self):
        return self.standing.off


class EarlyLapses(Envelope):
    def __post_init__(self):
        self.lapse_at = self.lapse_at - 2
        super().__post_init__()


class DeadCountAsOff(Muster):
    def take(self, now):
        standing, dead = super().take(now), self._allocations.dead
        gone = {name: getattr(standing, name) & ~dead for name in ("running", "doubted", "silent")}
        return with_fields(standing, off=standing.off | dead, **gone)


def with_estimator(**parts):
    leader = type("Broken", (Leader,), {"estimator_type": type("Broken", (Estimator,), parts)})
    return Parts(replica=replica(leader_type=leader))


def plan(faults=(), sim_faults=(), **tables):
    scenario = site(20, faults=faults, **tables)
    return finish(SimPlan(scenario, "wild", sim_faults=sim_faults))


CRASH = ScenarioFault("crash", "agent", at_s=1, count=2, for_s=7)
"""Long enough for a switch to be read off twice, which is when it is believed."""
SAVING = (JobGroup("work", 12, checkpoint_every_s=3),)
BUGS = {
    "a booting server counted as off": (
        with_estimator(envelope_type=BootsCountAsOff),
        plan((CRASH,)),
    ),
    "a lapse counted early": (with_estimator(envelope_type=EarlyLapses), plan((cut(1, 9),))),
    "a dead server counted at zero": (
        with_estimator(muster_type=DeadCountAsOff),
        plan(sim_faults=(SimFault("zombie", 0, 10),), jobs=SAVING),
    ),
}


def rules(plan, parts=PRODUCTION):
    return {finding.rule for finding in Run(plan, parts).play().violations}


@pytest.mark.parametrize("bug", BUGS)
def test_a_bug_in_the_envelope_is_caught_though_no_event_is_harmed(bug):
    parts, plan = BUGS[bug]
    assert (rules(plan, parts), rules(plan)) == ({"envelope"}, set())


def test_a_crash_that_is_over_before_a_switch_is_believed_breaks_nothing():
    assert rules(plan((replace(CRASH, for_s=3),))) == set()


def asking(at_s, name="e", **terms):
    return ScenarioEvent(name, at_s, **{"deadline_s": 2, "hold_s": 3, "drop_mw": 0.01} | terms)


@pytest.mark.parametrize("factor", [0.95, 1.05])
def test_a_wrong_baseline_is_caught(factor, monkeypatch):
    true_w = Baselines.power_w
    monkeypatch.setattr(Baselines, "power_w", lambda *args: true_w(*args) * factor)
    assert "target" in rules(replace(plan(events=(asking(11),)), standard="budget"))


def test_seconds_in_which_faults_do_an_events_work_are_not_free():
    """The server that is cut off caps itself by more than the event asks for."""
    events = asking(11, drop_mw=0.0005, deadline_s=12, hold_s=12), asking(33, "next")
    run = Run(replace(plan((cut(9, 30),), events=events), standard="budget"))
    assert run.play().violations == []
    logged = run.cluster.leader().core.ledger.state.events
    assert logged["next"].baseline_periods[-1].until < logged["e"].due


@pytest.mark.parametrize("dead_s", [6, 9])
def test_a_baseline_is_right_though_every_relay_was_dead(dead_s):
    dead = ScenarioFault("kill", "relay", at_s=10.5 - dead_s, share=1.0, for_s=dead_s)
    scenario = site(100, faults=(dead,), events=(asking(11.3, deadline_s=8),))
    run = Run(replace(finish(SimPlan(scenario)), standard="drill"))
    stated_mw = run.play().figures.events[0].baseline_mw
    true_w = np.mean(run.record.meter.between(1.3, 11.3).power_w(None))
    assert stated_mw * 1e6 == pytest.approx(true_w, rel=tolerance(100))
