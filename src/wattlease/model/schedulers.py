"""Which of a site's servers belong to which other scheduler."""

from typing import Literal, get_args

from msgspec.structs import replace

from wattlease.model.hosts import expand
from wattlease.model.site import Site

SchedulerName = Literal["slurm", "kubernetes"]
"""Also the name of its table in the site file."""
POLL_S = 1.0


def schedulers_of(site: Site) -> list[SchedulerName]:
    return [name for name in get_args(SchedulerName) if name in site.sections]


def servers_of(site: Site, scheduler: SchedulerName) -> set[str]:
    """Those that its table names, or else all that the other table does not. Raises `ValueError`.

    A range may cover servers that the site has yet to get, so that growth needs no restart.
    """
    if scheduler not in site.sections:
        return set(site.index_of)
    named = {name: _named(site, name) for name in schedulers_of(site)}
    own = named.pop(scheduler)
    other = next(iter(named.values()), set[str]())
    if other is None:
        if own is None:
            raise ValueError(
                f"{scheduler}: the site has both [slurm] and [kubernetes], so give one of them "
                '`servers`, such as "gpu[001-100]". The other then has the rest'
            )
    elif own is None:
        return site.index_of.keys() - other
    elif both := own & other:
        raise ValueError(f"{scheduler}.servers: {min(both)} belongs to the other scheduler too")
    return site.index_of.keys() & own


def part_of(site: Site, scheduler: SchedulerName) -> Site:
    """The site as an adapter sees it: with no server but its own scheduler's."""
    own = servers_of(site, scheduler)
    return replace(site, servers=tuple(each for each in site.servers if each.name in own))


def _named(site: Site, scheduler: SchedulerName) -> set[str] | None:
    text = site.sections[scheduler].get("servers")
    if not isinstance(text, str):  # The table's own check refuses anything else.
        return None
    try:
        return set(expand(text))
    except ValueError as error:
        raise ValueError(f"{scheduler}.servers: {error}") from error
