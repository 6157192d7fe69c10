"""Choosing each server's two relays. One that has a pair keeps it, since its key is for those."""

from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from wattlease.model.site import Site

Pair = tuple[str, str]


def pairs_of(site: Site) -> dict[str, Pair]:
    return {server.name: site.relays_of(index) for index, server in enumerate(site.servers)}


def with_relays(site: Site, *known: Mapping[str, Pair]) -> Site:
    """Each server gets those that it names, or its first known pair, or else the least loaded."""
    noted = {pair for each in known for pair in each.values()}
    usable = {pair for pair in noted if site.relay_named.keys() >= set(pair)}
    kept = {name: pair for each in known[::-1] for name, pair in each.items() if pair in usable}
    pairs = [server.relays or kept.get(server.name) for server in site.servers]
    load = Counter(relay for pair in pairs if pair for relay in pair)
    names = list(site.relay_named)

    def least_loaded() -> Pair:
        """Of neighbours in the list, which operators keep on different machines."""
        at = names.index(first := min(names, key=load.__getitem__))
        pair = first, min(names[(at + 1) % len(names)], names[at - 1], key=load.__getitem__)
        load.update(pair)
        return pair

    paired = zip(site.servers, pairs, strict=True)
    servers = tuple(replace(server, relays=pair or least_loaded()) for server, pair in paired)
    return replace(site, servers=servers)
