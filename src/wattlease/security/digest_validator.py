"""A relay may speak only of the servers that it serves."""

import math

import numpy as np

from wattlease.model.leases import READING_FIELDS, Digest
from wattlease.model.site import Site

_READING = np.dtype(READING_FIELDS)


class DigestValidator:
    def __init__(self, site: Site) -> None:
        self.site = site
        self._served = {
            name: np.array(site.served_by(index), int)
            for index, name in enumerate(site.relay_named)
        }

    def covers(self, relay: str, digest: Digest) -> bool:
        if digest.site != self.site.digest:
            return True  # The leader answers with its roster, and takes nothing from it.
        served = self._served.get(relay)
        if served is None or len(digest.readings) % _READING.itemsize:
            return False
        tallied = sum(tally.stamp + tally.power_w for tally in digest.tallies)
        if not math.isfinite(digest.stamp + digest.up_s + tallied):
            return False
        read = np.frombuffer(digest.readings, _READING)["server"]
        replied = [server for server, _ in digest.replies]
        return bool(np.isin(read, served).all()) and (
            not replied or set(served.tolist()).issuperset(replied)
        )
