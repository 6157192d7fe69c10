"""Wires a plan's site to two feeds and a row, rates some of them, and sells their drops."""

from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from wattlease.model.site import Site
from wattlease.model.tree import Scope, Where
from wattlease_lab.backends.simulated import contract_draw
from wattlease_lab.backends.simulated.plan import SaleTerms, SimPlan
from wattlease_lab.scenario.genesis import site_of

FEEDS = "feed-a", "feed-b"
ROW = "row"


def with_tree(rng: Random, plan: SimPlan, busy_s: float, sells: bool) -> SimPlan:
    """A rating lies between its scope's safe caps and its peak, so some bind and some do not."""
    site = site_of(plan.scenario)
    site = replace(site, scopes=tuple(_wiring(rng, site)))
    # Jobs that must stay fast may already be running on more servers than a rating allows.
    may_rate = not any(job.least_speed for job in plan.scenario.jobs)
    chances = {"row": 0.7, "feed": 0.2, "rack": 0.1}
    scopes = tuple(
        _rated(rng, site, x) if may_rate and rng.random() < chances[x.kind] else x
        for x in site.scopes
    )
    named = [x.name for x in scopes if x.kind != "rack" and sells and rng.random() < 0.65]
    sales = (*plan.contracts.sales, *(_sale(rng, site, name, busy_s) for name in named))
    contracts = replace(plan.contracts, sales=sales)
    return replace(plan, scopes=scopes, contracts=contracts, kinds=(*plan.kinds, "tree"))


def _wiring(rng: Random, site: Site) -> Iterator[Scope]:
    """The first rack is on both feeds, and the row is a run of racks that may cross halls."""
    racks = site.tree.racks
    first = rng.randrange(len(racks))
    in_row = racks[first : first + rng.randint(2, 4)]
    yield from (Scope(name, "feed") for name in FEEDS)
    yield Scope(ROW, "row")
    for hall, rack in racks:
        feeds = FEEDS if (hall, rack) == racks[0] else rng.choice((FEEDS, FEEDS[:1], FEEDS[1:]))
        yield Scope(rack, "rack", (*feeds, *[ROW] * ((hall, rack) in in_row)), hall=hall)


def _rated(rng: Random, site: Site, scope: Scope) -> Scope:
    _, safe_w, peak_w = site.draws_in(scope.where)
    return replace(scope, rating_w=safe_w + rng.uniform(0.25, 0.9) * (peak_w - safe_w))


def _sale(rng: Random, site: Site, name: str, busy_s: float) -> SaleTerms:
    sale = contract_draw.draw_sale(rng, site.draws_in(Where(scope=name)).safe_w / 1e6, busy_s)
    return replace(sale, programme=None, scope=name)
