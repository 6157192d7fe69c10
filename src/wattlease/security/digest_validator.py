"""A relay may speak only of the servers that it serves."""

import math

import numpy as np

from wattlease.model.leases import READING_FIELDS, Digest
from wattlease.model.site import Site

_READING = np.dtype(READING_FIELDS)


class DigestValidator:
    def __init__(self, site: Site) -> None:
        self.site = site
        self._groups = {
            relay.name: (site.group(index), site.group(index - 1))
            for index, relay in enumerate(site.relays)
        }

    def covers(self, relay: str, digest: Digest) -> bool:
        if digest.site != self.site.digest:
            return True  # The leader ignores it, and says why.
        groups = self._groups.get(relay)
        if groups is None or len(digest.readings) % _READING.itemsize:
            return False
        tallied = sum(tally.stamp + tally.power_w for tally in digest.tallies)
        if not math.isfinite(digest.stamp + digest.up_s + tallied):
            return False
        servers = np.frombuffer(digest.readings, _READING)["server"].copy()
        first, second = ((servers >= each.start) & (servers < each.stop) for each in groups)
        replies_fit = all(
            server in groups[0] or server in groups[1] for server, _ in digest.replies
        )
        return replies_fit and bool((first | second).all())
