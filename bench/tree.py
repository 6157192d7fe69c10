"""What feeds, ratings and promises in rows cost the leader's rounds.

python bench/tree.py [--servers 12000 300000] [--rows 10]

The rig is that of bench/leader.py. Each row has 20 racks, and each rack is on two of 8 feeds.
"""

import numpy as np
import shared
from leader import LONGEST_START_S, Rig, sized
from msgspec.structs import replace

from wattlease.model import api
from wattlease.model.tree import Scope, Where
from wattlease_lab.scenario.genesis import site_of

FEEDS, ROW_RACKS = 8, 20
LOOSE, TIGHT = 0.99, 0.75
"""Ratings, as shares of a row's peak. Jobs draw about 0.83 of it."""


def wiring(site, rating=None, tight=0):
    """Each row has a rating of this share of its peak, but that the first few are `TIGHT`."""
    scopes = [Scope(f"feed-{n}", "feed") for n in range(FEEDS)]
    rows = [f"row-{n}" for n in range(-(-len(site.tree.racks) // ROW_RACKS))]
    for n, (hall, rack) in enumerate(site.tree.racks):
        feeds = (f"feed-{(n // ROW_RACKS + x) % FEEDS}" for x in (0, 1))
        scopes.append(Scope(rack, "rack", (rows[n // ROW_RACKS], *feeds), hall=hall))
    wired = replace(site, scopes=(*scopes, *(Scope(row, "row") for row in rows)))
    for n, row in enumerate(rows):
        share = TIGHT if n < tight else rating
        scopes.append(Scope(row, "row", (), share and share * wired.draws_in(Where(scope=row))[2]))
    return tuple(scopes)


def rounds_s(scenario, scopes, limited=()):
    """The mean round, with a limit of nine tenths of its load on each of these scopes."""
    rig = Rig(scenario, scopes=scopes)
    rig.run("start", 25)
    while not rig.is_steady() and rig.now < LONGEST_START_S:
        rig.run("start", 1)
    for name in limited:
        leader = rig.replica.leader
        scope = leader.inventory.scopes.named(scope=name)
        limit_mw = 0.9 * leader.inventory.total(leader.view().estimate_w, scope) / 1e6
        event = api.EventRequest(f"e-{name}", 30, 600, limit_mw=limit_mw, scope=name)
        rig.run("request", 5, rig.ask(api.SubmitEvent(event)))
    rig.run("shed", 30 * bool(limited))
    rig.run("hold", 10)
    return float(np.mean(rig.rounds_s["hold"])), len(rig.replica.leader.governor.planned_for)


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--servers", type=shared.positive, nargs="+", default=[12_000])
    parser.add_argument("--rows", type=shared.positive, default=10, help="that have limits")
    given = parser.parse_args()
    for servers in given.servers:
        site = site_of(scenario := sized("rated", servers, given.seed))
        rows = [f"row-{n}" for n in range(given.rows)]
        cases = {
            "no scopes": ((), ()),
            "feeds and rows": (wiring(site), ()),
            "every row rated, loosely": (wiring(site, LOOSE), ()),
            f"{given.rows} ratings bind": (wiring(site, LOOSE, given.rows), ()),
            "every rating binds": (wiring(site, TIGHT), ()),
            "a limit on the site": ((), [None]),
            "limits on two feeds that overlap": (wiring(site), ["feed-0", "feed-1"]),
            f"limits on {given.rows} rows": (wiring(site), rows),
        }
        for name, case in cases.items():
            round_s, limits = rounds_s(scenario, *case)
            print(f"{servers:,} servers, {name}: {round_s * 1e3:.1f} ms, {limits} limits planned")


if __name__ == "__main__":
    main()
