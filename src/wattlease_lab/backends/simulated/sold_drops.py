"""No power is sold twice: the site's true power shows every drop that is owed at one time.

The drops are taken from the requests and the load from the plant. So a baseline, a target or a
`stacked_mw` that the product got wrong cannot hide anything.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from wattlease_lab.backends.simulated.commitments import Commitment
from wattlease_lab.checks.baseline import tolerance
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.firings import Firing
from wattlease_lab.checks.means import means_before
from wattlease_lab.checks.misses import Owing
from wattlease_lab.checks.reserves import LEAST_SCORE
from wattlease_lab.checks.windows import BASELINE_S
from wattlease_lab.record import Floats, MeterTrace

SAME_S, SAME_MW = 0.2, 1e-6
"""Windows that overlap by less, as clocks differ, are neighbours."""


class OwedDrop(NamedTuple):
    name: str
    programme: str | None
    hall: int | None
    sold_s: float
    from_s: float
    to_s: float
    mw: float
    stacked_mw: float | None = None
    """As its answer states it. A schedule's does not."""


def drops_of(commitments: list[Commitment]) -> Iterator[OwedDrop]:
    """A limit sells no drop, and one from the grid's own baseline none from the load.

    A feed's drop may also serve its halls', so it is held only to its own target.
    """
    for each in commitments:
        if (sent := each.sent).drop_mw and not each.shown_as_limit and sent.feed is None:
            times_s, mw = (sent.t_s, each.due_s, each.end_s), (sent.drop_mw, each.answer.stacked_mw)
            yield OwedDrop(sent.id, None, sent.hall, *times_s, *mw)


def check_stacking(drops: list[OwedDrop]) -> Iterator[Finding]:
    """Whichever came last, the deepest target of a scope must have all its buyers' drops in it.

    The checks of each target take `stacked_mw` from the answer, so this holds it to the requests.
    """
    for drop in drops:
        at_s = drop.from_s + SAME_S
        owed = [x for x in drops if x.hall == drop.hall and x.from_s < at_s < x.to_s - SAME_S]
        stated_mw = [x.mw + x.stacked_mw for x in owed if x.stacked_mw is not None]
        if owed and len(stated_mw) == len(owed) and max(stated_mw) < _bought_mw(owed) - SAME_MW:
            names, sold = ", ".join(each.name for each in owed), f"{_bought_mw(owed):.4g} MW"
            message = (
                f"{names} were sold {sold}, and no target is over {max(stated_mw):.4g} MW down"
            )
            yield Finding("sold twice", message)


def check(
    meter: MeterTrace, drops: list[OwedDrop], firings: list[Firing], servers: int
) -> Iterator[Finding]:
    """Each span in which the same two or more buyers are owed is judged by itself."""
    edges_s = {edge_s for each in drops for edge_s in (each.from_s, each.to_s)}
    edges_s |= {edge_s for each in firings for edge_s in (each.due_s, each.end_s)}
    for from_s, to_s in zip(sorted(edges_s), sorted(edges_s)[1:], strict=False):
        owed = [each for each in drops if each.from_s <= from_s < each.to_s]
        fired = [each for each in firings if each.due_s <= from_s < each.end_s]
        during = meter.between(from_s, to_s)
        if len({each.programme for each in owed}) + len(fired) > 1 and len(during):
            yield from _check_span(meter, during, owed, fired, tolerance(servers))


def _check_span(
    meter: MeterTrace, during: MeterTrace, owed: list[OwedDrop], fired: list[Firing], error: float
) -> Iterator[Finding]:
    t_s, power_mw = during.t_s, during.power_w() / 1e6
    sales_s = [*(each.sold_s for each in owed), *(each.at_s for each in fired)]
    load_mw = _most_load_mw(meter, max(sales_s), t_s[-1], {each.hall for each in owed})
    sold_mw = _bought_mw(owed) + sum((each.owed_mw(t_s) for each in fired), np.zeros_like(t_s))
    owing = Owing.of("event", min(sales_s), t_s, power_mw, load_mw * (1 + error) - sold_mw)
    slack_mw = sum(each.sent.mw for each in fired) * (1 - LEAST_SCORE)
    owing = owing._replace(allowed_mw=owing.allowed_mw + slack_mw)
    if (miss := owing.peak_miss()).stretches:
        worst = int((power_mw - owing.allowed_mw).argmax())
        names = ", ".join([*(each.name for each in owed), *(each.sent.id for each in fired)])
        given = f"the site gave at most {load_mw - power_mw[worst]:.4g} MW"
        message = f"{names} were owed {sold_mw[worst]:.4g} MW at {t_s[worst]:.2f} s, and {given}"
        latest = max(fired, key=lambda each: each.at_s, default=None)
        yield Finding("sold twice", message, latest.claim(miss) if latest else miss)


def _bought_mw(owed: list[OwedDrop]) -> float:
    """Programmes add up. Within one, the deepest drop of each scope rules."""
    deepest_mw = defaultdict[str | None, dict[int | None, float]](dict)
    for each in sorted(owed, key=lambda each: each.mw):
        deepest_mw[each.programme][each.hall] = each.mw
    return sum(max(of.pop(None, 0.0), sum(of.values())) for of in deepest_mw.values())


def _most_load_mw(meter: MeterTrace, sold_s: float, now_s: float, halls: set[int | None]) -> float:
    """The highest baseline that any of them could truly have had.

    A hall's drop leaves the other halls free to rise, so each hall then counts at its own peak.
    """
    if halls - {None}:
        so_far = meter.between(-np.inf, now_s)
        return sum(float(so_far.power_w(hall).max()) for hall in range(meter.halls)) / 1e6
    so_far = meter.between(-np.inf, sold_s)
    ends_s: Floats = so_far.t_s[so_far.t_s >= so_far.t_s[0] + BASELINE_S]
    return float(means_before(so_far.t_s, so_far.power_w(), ends_s, BASELINE_S).max()) / 1e6
