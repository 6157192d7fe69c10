"""With no fault, a site must be of some use.

One that offered nothing, shed everything, or never knew its verdict would keep every other promise.
"""

from collections.abc import Iterator

from wattlease_lab.backends.simulated import windows
from wattlease_lab.backends.simulated.commitments import Commitment
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.variations import SLOW_SWING
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.windows import exchanges
from wattlease_lab.record import DrillRecord, FaultLine

LEAST_SERVERS, LEAST_DEADLINE_S = 20, 10.0
"""On a smaller site cover can take the whole offer, and in less time caps may not be counted."""
LEAST_WINDOW_S = 10.0
CLEARLY_UNDER = 0.97
"""Of a target. No meter's error can hide that power stayed under this."""


def is_calm(plan: SimPlan, record: DrillRecord) -> bool:
    """Whether nothing at all was done to the controllers, or to what they can see."""
    troubles = plan.sim_faults, plan.store_faults, plan.floods, plan.site_meter, plan.skips
    upkeep = any(order.kind in ("site_change", "maintenance") for order in plan.orders)
    return not (any(troubles) or upkeep or record.lines(FaultLine))


def check(plan: SimPlan, record: DrillRecord, commitments: list[Commitment]) -> Iterator[Finding]:
    if is_calm(plan, record):
        yield from _check_first_offer(plan, record)
        yield from _check_verdicts(record, commitments)


def _check_first_offer(plan: SimPlan, record: DrillRecord) -> Iterator[Finding]:
    scenario = plan.scenario
    alone = not (scenario.reserves or scenario.standing_limits)
    usual = scenario.servers >= LEAST_SERVERS and all(job.registered for job in scenario.jobs)
    # From a baseline in its trough, such a gang may rise by more than all other jobs can give.
    rising = any(job.workload == SLOW_SWING and job.stops_by == "never" for job in scenario.jobs)
    for first in exchanges(record.history)[: alone and usual and not rising]:
        sent, answer = first.sent, first.answer
        plain = sent.scope is None and sent.id.removesuffix("-offer") not in plan.options
        if plain and sent.deadline_s >= LEAST_DEADLINE_S and answer.feasible_mw == 0:
            yield Finding("refusal", f"{sent.id}: nothing was on offer ({answer.reason})")


def _check_verdicts(record: DrillRecord, commitments: list[Commitment]) -> Iterator[Finding]:
    for each in commitments:
        t_s, share = windows.shares_of_target(record.meter, each)
        clear = len(t_s) and t_s[-1] - t_s[0] >= LEAST_WINDOW_S and share.max() < CLEARLY_UNDER
        if clear and each.last_view and each.last_view.verdict == "unknown":
            truth = f"power never passed {share.max():.1%} of its target"
            yield Finding("reads", f'{each.sent.id}: the verdict is "unknown", and {truth}')
