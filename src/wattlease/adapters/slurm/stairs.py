"""The end of a hold, in steps, for when no adapter is left to let the waiting jobs in one by one.

Each group of servers has a reservation that outlasts the last group's. So Slurm itself starts its
backlog within the ramp limit. A live adapter lifts them all with the hold.
"""

from wattlease.adapters.common.ports import HoldSpan
from wattlease.adapters.slurm.holds import NodeHold
from wattlease.control.ramp_limit import minute_w
from wattlease.model.minute_ramp import LARGEST_STEP
from wattlease.model.site import Site

STAIR_S = 90.0
"""Slurm's main scheduler runs at least once a minute, by default, and so between any two steps."""
HOLDS_WITH_STAIRS = 2
"""The nearest ones. Slurm tests every waiting job against every reservation."""


def stairs(holds: list[NodeHold], site: Site) -> list[NodeHold]:
    return [
        NodeHold(group, HoldSpan(hold.span.since, hold.span.until + STAIR_S * number))
        for hold in holds[:HOLDS_WITH_STAIRS]
        for number, group in enumerate(_groups(hold.nodes, site))
        if number
    ]


def _groups(nodes: frozenset[str], site: Site) -> list[frozenset[str]]:
    """Each can go from idle to its peak at once. They are runs of neighbours, for gangs."""
    groups: list[list[str]] = []
    room_w = 0.0
    for server in (server for server in site.servers if server.name in nodes):
        kind = site.type_named[server.type]
        if kind.peak_w - kind.idle_w > room_w:
            groups.append([])
            room_w = min(site.ramp_mw_per_s * 1e6, LARGEST_STEP * minute_w(site))
        groups[-1].append(server.name)
        room_w -= kind.peak_w - kind.idle_w
    return list(map(frozenset, groups))
