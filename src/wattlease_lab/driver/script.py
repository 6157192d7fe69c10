"""Plays a scenario's events, jobs and faults against a running cluster, wherever that runs."""

from collections import Counter
from collections.abc import Callable

from wattlease_lab.checks.baseline import BASELINE_S
from wattlease_lab.checks.findings import CheckTerms, Expected
from wattlease_lab.driver.clients import ClientContext, Negotiation, submit_job
from wattlease_lab.driver.injector import Injector
from wattlease_lab.scenario.genesis import Genesis
from wattlease_lab.scenario.schema import Scenario, ScenarioEvent

SETTLE_S = 1.0
"""Steady for this long before the record begins, so that the meters' lag has passed too."""

Negotiate = Callable[[ClientContext, ScenarioEvent, Callable[[str], None]], Negotiation]


def lead_s(scenario: Scenario) -> float:
    """How long before time 0 the record must begin, for the first event to have a baseline."""
    first_s = min((event.at_s for event in scenario.events), default=BASELINE_S)
    return max(0.0, BASELINE_S - first_s)


def terms_of(scenario: Scenario) -> CheckTerms:
    waiting = Counter(fault.on_accept for fault in scenario.faults)
    return CheckTerms(
        scenario.duration_s,
        scenario.servers,
        scenario.site.ramp_mw_per_s,
        tuple(Expected(it.id, it.expect, it.take_offer, waiting[it.id]) for it in scenario.events),
        sum(fault.at_s is not None for fault in scenario.faults),
        unregistered_load=not all(job.registered for job in scenario.jobs),
        boot_w=max(kind.idle_w for kind in scenario.server_types),
    )


def start(
    genesis: Genesis,
    grid: ClientContext,
    user: ClientContext,
    injector: Injector | None,
    negotiate: Negotiate = Negotiation,
) -> list[Negotiation]:
    """Set everything going. With no `injector`, the faults are left to another process."""
    scenario = genesis.scenario

    def on_accept(event_id: str) -> None:
        if injector:
            injector.on_accept(scenario.faults, event_id)

    negotiations = [negotiate(grid, event, on_accept) for event in scenario.events]
    for negotiation in negotiations:
        grid.scheduler.spawn(negotiation.play())
    for arrival in genesis.arrivals:
        user.scheduler.spawn(submit_job(user, arrival))
    if injector:
        injector.schedule(scenario.faults)
    return negotiations
