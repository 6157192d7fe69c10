"""Which server types may be sliced, so that the worst gap in the slices keeps the ramp limit.

Sliced jobs take turns. When some are lost the others beat, and no leader hears of that before it
shows. Any of the lost servers may have had one phase, so the beat can be the sum of their slices.
The choice goes by the inventory alone, so that no job's start or end changes what others can give.
"""

from collections.abc import Iterable, Iterator
from math import ceil

from wattlease.model.site import ServerType, Site

ANY_GAP = "any"
"""What a file says for a `slice_gap_mw` of None."""
DEEPEST_GAP = 0.6
"""Of the ramp limit. The rest is for the ripple of even slices, for swings and for raises."""


def default_gap_mw(site: Site) -> float | None:
    """For a file that states none. A site with no fault budget has no use for the setting."""
    return 0.0 if site.silent_budget else None


def pulse_w(kind: ServerType, site: Site) -> float:
    """The tallest slice of one server, under its lowest cap."""
    return kind.min_cap_w * (1 + site.slice_overshoot) - kind.idle_w


def excess_w(site: Site) -> float:
    """How far the site lets a gap take a rise past the ramp limit."""
    if site.slice_gap_mw is None:
        return float("inf")
    return max(site.slice_gap_mw - site.ramp_mw_per_s, 0.0) * 1e6


def unsliced_types(site: Site) -> list[ServerType]:
    """Types with lower slices have the first claim on the gap that fits."""
    if site.slice_gap_mw is None:
        return []
    most_w = DEEPEST_GAP * site.ramp_mw_per_s * 1e6 + excess_w(site)
    sliced: list[ServerType] = []
    unsliced: list[ServerType] = []
    for kind in sorted(site.server_types, key=lambda x: (pulse_w(x, site), x.name)):
        (sliced if _worst_gap_w([*sliced, kind], site) <= most_w + 1 else unsliced).append(kind)
    return unsliced


def kept_free_w(site: Site) -> float:
    """The part of the ramp limit that is kept for the worst gap."""
    unsliced = unsliced_types(site)
    gap_w = _worst_gap_w((x for x in site.server_types if x not in unsliced), site)
    return max(gap_w - excess_w(site), 0.0)


def needed_mw(site: Site) -> float:
    """The least `slice_gap_mw`, in whole kilowatts, under which gaps cost the site nothing."""
    gap_w = _worst_gap_w(site.server_types, site)
    return ceil((site.ramp_mw_per_s * 1e6 + gap_w) / 1e3) / 1e3


def warnings(site: Site) -> Iterator[str]:
    if names := [kind.name for kind in unsliced_types(site)]:
        yield (
            f"jobs on servers of type {', '.join(names)} are not sliced, since losing some could "
            f"break the ramp limit: if the grid allows that, set slice_gap_mw = {needed_mw(site):g}"
        )


def _worst_gap_w(kinds: Iterable[ServerType], site: Site) -> float:
    gap_w, left = 0.0, site.silent_budget
    for kind in sorted(kinds, key=lambda x: -pulse_w(x, site)):
        lost = min(left, site.count_of_type[kind.name])
        gap_w, left = gap_w + lost * pulse_w(kind, site), left - lost
    return gap_w
