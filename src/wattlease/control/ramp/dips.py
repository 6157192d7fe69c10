"""The standing claim of throttles that return from their dips, which takes no order."""

import numpy as np

from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.leases import DIPPING
from wattlease.model.lever import DIP_HOLD_S, DIP_RETURN_S


def dips_claim_w(view: SiteSnapshot) -> float:
    """What they add in a second. A silent server's last report is soon out of date."""
    inventory, timing = view.inventory, view.inventory.site.timing
    over_by = view.envelope.standing.heard + DIP_HOLD_S + DIP_RETURN_S + 2 * timing.renew_s
    at = np.flatnonzero(view.flags & DIPPING != 0)
    at = at[view.now < over_by[at]]
    span_w = view.envelope.standing.cap_w[at] - inventory.idle_w[at]
    return float((span_w * (1 - inventory.rated_dip[at])).sum(dtype=float)) / DIP_RETURN_S
