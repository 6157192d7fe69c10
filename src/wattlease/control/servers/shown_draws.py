"""What meters have shown of jobs that their agents have not watched.

An agent watches a job only while it has no cap at all. Under a cap that it does not reach, or one
that is stuck, a job can draw more than it declared for as long as that cap stands.
"""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Ints, Mask, pick
from wattlease.control.frozen import freeze
from wattlease.control.servers.standing import Standing
from wattlease.control.servers.state import ServerTable
from wattlease.model.leases import Phase
from wattlease.model.site import Site

NOISE_SIGMAS = 3.5


class ShownDraws(NamedTuple):
    """One element for each of `servers`."""

    servers: Ints
    token: Ints
    working_since: Floats
    """Every report since this one has had its job at work."""
    top_w: Floats
    """Its last reading that was over all that its job was thought to want, or 0."""

    def after(
        self, standing: Standing, table: ServerTable, unwatched: Mask, high_w: Floats, site: Site
    ) -> "ShownDraws":
        """`high_w` is the most that each server's job is otherwise thought to want."""
        servers, ratings = np.flatnonzero(unwatched), site.ratings
        token, draw_w = (pick(table.readings[name], servers) for name in ("token", "draw_w"))
        since, top_w = np.full(len(servers), NEVER), np.zeros(len(servers), np.float32)
        was = unwatched[self.servers] & (table.readings["token"][self.servers] == self.token)
        rows = servers.searchsorted(self.servers[was])
        since[rows], top_w[rows] = self.working_since[was], self.top_w[was]
        working = standing.running[servers] & (standing.phase[servers] == Phase.RUNNING.value)
        heard = standing.heard[servers]
        since = np.where(working, np.minimum(since, heard), NEVER)
        # An earlier reading may show a checkpoint or another job.
        own = heard > since + site.timing.renew_s + ratings.meter_lag_s + ratings.pause_settle_s
        error = ratings.meter_bias + NOISE_SIGMAS * ratings.meter_noise + 1e-3
        over = own & (draw_w > np.maximum(high_w[servers], top_w) * (1 + error))
        return freeze(ShownDraws(servers, token, since, np.where(over, draw_w, top_w)))


NONE_SHOWN = freeze(ShownDraws(np.zeros(0, int), np.zeros(0, int), np.zeros(0), np.zeros(0)))
