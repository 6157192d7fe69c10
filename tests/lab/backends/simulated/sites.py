"""Small sites for scenarios that are written out by hand."""

from msgspec.structs import replace

from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import (
    JobGroup,
    JobProfile,
    Scenario,
    ScenarioEvent,
    ScenarioFault,
    ServerGroup,
    SiteLayout,
)

GPU = ServerGroup("gpu", 20, 1150, min_cap_w=4650, peak_w=7400, boot_s=5, checkpoint_w=350)
WORK = JobProfile("work", "gpu", busy_w=6100, slowdown=0.45)
LAYOUT = SiteLayout(1, 2, controllers=3, stores=3, ramp_mw_per_s=0.05, byte_scale=1e-8)


def site(servers=20, seed=1, layout=None, **tables):
    """By default each server runs a job of its own, which can be frozen."""
    tables = {"workloads": (WORK,), "jobs": (JobGroup("work", servers),)} | tables
    kinds = tables.pop("server_types", (replace(GPU, count=servers),))
    return Scenario("by-hand", seed, 1, kinds, replace(LAYOUT, **(layout or {})), **tables)


def offer(name, at_s, deadline_s, hold_s, **terms):
    """Asks for too much, and takes whatever is offered."""
    return ScenarioEvent(name, at_s, deadline_s, hold_s, drop_mw=99, take_offer=True, **terms)


def cut(at_s, for_s, pick="hottest"):
    return ScenarioFault("cut", "agent", at_s=at_s, share=0.05, pick=pick, for_s=for_s)


def play(scenario, standard="budget", **plan):
    """The figures of a run in which nothing broke."""
    outcome = Run(finish(SimPlan(scenario, standard, **plan))).play()
    assert not outcome.violations, outcome.violations
    return outcome.figures


def accepted(figures):
    """By id: the drop that was promised, as a share of the baseline."""
    events = (event for event in figures.events if event.result == "accepted")
    return {event.id: 1 - event.target_mw / event.baseline_mw for event in events}
