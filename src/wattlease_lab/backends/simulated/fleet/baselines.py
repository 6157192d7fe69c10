"""A fleet's baseline must be the sum of its sites' newest reports, and each of those true.

The drill's check has to guess which seconds each site had free, so it gives only misses here.
"""

from collections.abc import Container, Iterator, Sequence
from math import inf, isclose

from wattlease_lab.backends.simulated.baselines import off_the_truth
from wattlease_lab.backends.simulated.fleet.controllers import SimFleet
from wattlease_lab.backends.simulated.fleet.links import BaselineReport, LinkWatch
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.windows import Exchange, exchanges
from wattlease_lab.record import DrillRecord, FaultLine

UNLOGGED_S = 1.5
"""A report that reached the fleet's leader this lately need not be in its log yet."""
ROUNDING_W = 1e-3
UNLOGGED_SHARE = 0.004
"""A baseline that has moved by less than this need not have been logged again."""


def check(
    fleet: SimFleet, record: DrillRecord, records: Sequence[DrillRecord], in_budget: bool
) -> Iterator[Finding]:
    """`records` are the sites'. Past the budget a report may reach only a deposed leader."""
    leader = fleet.leader()
    splits = leader.core.state.splits if leader else {}
    meters = {site: each.meter for site, each in zip(fleet.sites, records, strict=True)}
    for event in exchanges(record.history):
        stakes, problems = splits.get(event.sent.id, {}), []
        total_w = sum(stake.baseline_w for stake in stakes.values())
        if stakes and not isclose(total_w, event.answer.baseline_mw * 1e6):
            problems.append("is not the sum of its sites'")
        for site, stake in stakes.items():
            link, servers = fleet.links[site], len(fleet.sites[site].site.servers)
            heard = (report for at_s, report in link.heard() if at_s <= event.answer.t_s)
            used = max((x for x in heard if x.baseline_w == stake.baseline_w), default=None)
            if used is None:
                problems.append(f"has a figure that {site} never reported")
            elif in_budget and _is_stale(used, link, event, record):
                problems.append(f"rests on {site}'s report of {used.made_s:.1f} s, not its newest")
            elif used.spans and (
                off := off_the_truth(meters[site], None, servers, used.spans, used.range_w)
            ):
                problems.append(f"at {site} {off}")
        yield from (Finding("target", f"{event.sent.id}: its baseline {x}") for x in problems)


def check_refusals(
    fleet: SimFleet, record: DrillRecord, records: Sequence[DrillRecord], leavers: Container[int]
) -> Iterator[Finding]:
    """Inside the budget. A baseline that has fallen excuses a refused offer, so it must be true.

    A refusal logs no figure for each site. So its baseline must lie between the least and the most
    that the sites' fresh and true reports add up to. One of the `leavers` may count for nothing.
    """
    own = (each for each in exchanges(record.history) if each.sent.site is None)
    for event in (each for each in own if not each.accepted):
        least_w = most_w = 0.0
        for number, (site, link) in enumerate(fleet.links.items()):
            meter, servers = records[number].meter, len(fleet.sites[site].site.servers)
            heard = (report for at_s, report in link.heard() if at_s <= event.answer.t_s)
            figures_w = [0.0] * (number in leavers) + [
                each.baseline_w
                for each in heard
                if not _is_stale(each, link, event, record)
                and not (
                    each.spans and off_the_truth(meter, None, servers, each.spans, each.range_w)
                )
            ]
            least_w += min(figures_w, default=inf)
            most_w += max(figures_w, default=0.0)
        if not least_w - ROUNDING_W <= event.answer.baseline_mw * 1e6 <= most_w + ROUNDING_W:
            problem = "its baseline is no sum of its sites' fresh and true reports"
            yield Finding("target", f"{event.sent.id}: {problem}")


def _is_stale(used: BaselineReport, link: LinkWatch, event: Exchange, record: DrillRecord) -> bool:
    """A report that was lost with a leader stays unknown, however long its site is then silent."""
    losses_s = [
        fault.t_s
        for fault in record.lines(FaultLine)
        if (fault.target, fault.phase) == ("fleet_leader", "begin")
    ]
    known = (
        report
        for at_s, report in link.heard()
        if at_s < event.sent.t_s - UNLOGGED_S
        and not any(0 <= lost_s - at_s < UNLOGGED_S for lost_s in losses_s)
    )
    newest = max([used, *known])
    return not isclose(newest.baseline_w, used.baseline_w, rel_tol=UNLOGGED_SHARE)
