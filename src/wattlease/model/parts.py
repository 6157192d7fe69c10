"""Cutting another scheduler's job into parts that the ledger can hold."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from wattlease.model.jobs import MAX_GANG
from wattlease.model.site import Site


def cut_into_parts(servers: Iterable[str], site: Site) -> Iterator[tuple[str, tuple[str, ...]]]:
    """The type and the servers of each part. Servers that the site lacks are left out.

    Each part is submitted as a job, all with the same `external`, and the leader moves them as one.
    So no request and no entry of the log grows with the size of the whole.
    """
    alike = defaultdict(list)
    for name in servers:
        if name in site.index_of:
            server = site.servers[site.index_of[name]]
            alike[server.hall, server.type].append(name)
    for (_, server_type), names in alike.items():
        for first in range(0, len(names), MAX_GANG):
            yield server_type, tuple(sorted(names[first : first + MAX_GANG]))
