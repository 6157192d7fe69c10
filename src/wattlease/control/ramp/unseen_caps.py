"""What resumes can add beyond their claims, where a cap failed while its server was floored.

A paused or throttled server's meter cannot show that. Its agent gives every cap a second time
regardless, so in the end few have failed, and the book's slack covers those. But a server may be
resumed before that second command has taken effect, and until then the failures of the first need
room too.
"""

from math import ceil, sqrt

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats
from wattlease.control.ramp_limit import USABLE, windows
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.draws import failed_cap_chance, lasting_failed_cap_chance
from wattlease.model.site import Site
from wattlease.model.timing import LeaseTime

FAILED_SIGMAS = 4.0


def slack_w(site: Site, limit_w: float) -> float:
    """What no claim may have of a limit. On a small site one failed cap is more than the usual."""
    lasting_w = _unseen_w(site, limit_w, lasting_failed_cap_chance(site.ratings))
    return max(limit_w - USABLE * limit_w, lasting_w)


class RetriedCaps:
    """The standing claim of the paused servers whose second command may still be taking effect."""

    def __init__(self, count: int, since: LeaseTime) -> None:
        self._since = since
        """The last leader may have lowered any cap until then."""
        self._lowered_at: Floats = np.full(count, LONG_AGO)
        """By server. It outlasts the resume, whose rise stays in the window for a second."""

    def claim_w(self, snapshot: SiteSnapshot) -> float:
        site, ratings = snapshot.inventory.site, snapshot.ratings
        if not ratings.cap_fail_rate:
            return 0.0
        paused = snapshot.has_job & (~snapshot.run | snapshot.throttled)
        capped_at = snapshot.envelope.changes.capped_at
        np.maximum(capped_at, self._since, out=self._lowered_at, where=paused)
        span_s, limit_w = windows(site)[0]
        newest_at = snapshot.now - ratings.cap_check_s
        oldest_at = newest_at - ratings.cap_settle_s - span_s
        count = np.count_nonzero((self._lowered_at > oldest_at) & (self._lowered_at <= newest_at))
        unseen_w = _unseen_w(site, limit_w, float(failed_cap_chance(ratings, 0.0)), int(count))
        return max(unseen_w - slack_w(site, limit_w), 0.0)


def _unseen_w(site: Site, limit_w: float, chance: float, servers: float = np.inf) -> float:
    """For one window's resumes, of at most this many servers, whose caps fail by this chance."""
    worst_w = 0.0
    for kind in site.server_types:
        resumes = min(limit_w / max(kind.min_cap_w - kind.idle_w, 1.0), servers)
        expected = resumes * chance
        surprises = min(ceil(expected + FAILED_SIGMAS * sqrt(expected)), resumes)
        worst_w = max(worst_w, surprises * (kind.peak_w - kind.min_cap_w))
    return min(worst_w, limit_w / 2)
