"""Looks that are not kept: what the view would be if servers reported this or that."""

import numpy as np

from wattlease.control.arrays import NEVER, Floats, Mask
from wattlease.control.frozen import alias, derived, freeze, thawed
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.estimator import Estimator, Knowledge, Sightings, obeyed_w
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.standing import LATE_ANSWER
from wattlease.control.servers.state import ServerTable
from wattlease.model import leases
from wattlease.model.timing import LeaseTime


class LastLook:
    """A view, with all that is needed to take it further. Nothing here changes the leader."""

    def __init__(
        self,
        view: SiteSnapshot,
        known: Knowledge,
        sightings: Sightings,
        estimator_type: type[Estimator],
        live: tuple[Allocations, ServerTable, Grants],
    ) -> None:
        """`known` is what that look left."""
        self.view, self._known, self._sightings = view, known, sightings
        self._estimator_type = estimator_type
        self._allocations, self.table, self._grants = live

    def is_outdated(self, now: LeaseTime) -> bool:
        """Whether a server's bound may have risen with no report: by the ledger, or by silence."""
        view, table, timing = self.view, self.table, self.view.inventory.site.timing
        if not self._known.allocations or self._known.allocations[0] != self._allocations.stamp:
            return True
        heard = table.readings["heard"]
        silent = table.owed_since <= now - LATE_ANSWER * timing.reach_s
        silent |= heard <= now - timing.silent_s
        # Any other server that falls silent keeps its bound.
        unaccounted = ((table.readings["token"] != 0) & ~view.has_job) | view.allocations.dead
        unaccounted |= table.readings["term"] != table.term
        if (silent & view.responsive & unaccounted).any():
            return True
        renewed = self._grants.quiet_since(now) > np.maximum(self._sightings.quiet_since, heard)
        return bool((renewed & view.silent).any())

    @derived
    def may_answer(self) -> Mask:
        """The responsive servers, and those that count as silent only because they are late."""
        view = self.view
        lately = view.envelope.standing.heard > view.now - view.inventory.site.timing.silent_s
        return view.responsive | (view.silent & lately & view.current)

    def owing(self) -> Mask:
        """Those of them that have been told to go lower than the view has them."""
        view, table, standing = self.view, self.table, self.view.envelope.standing
        stops = standing.running & ~standing.pausing & ~table.run & view.allocations.pausable
        lower = (self._obeyed_w() < standing.cap_w) | stops
        return lower & self.may_answer & (table.rise_cap_w == 0)

    def _obeyed_w(self) -> Floats:
        return obeyed_w(self.table, self.view.envelope.standing, self.view.draws)

    def once_obeyed(self, servers: Mask, at: LeaseTime) -> SiteSnapshot:
        """The view, had these servers reported at that time that they have obeyed their orders."""
        view, table = self.view, self.table.frozen()
        table.readings = readings = thawed(view.envelope.server_table.readings)
        stops = servers & view.running & ~table.run & view.allocations.pausable
        flags = readings["flags"]
        flags -= (flags & leases.RUN) * stops
        np.minimum(readings["cap_w"], self._obeyed_w(), out=readings["cap_w"], where=servers)
        readings["heard"][servers] = at
        # Its last reading must not pass for one of a job that has come to rest.
        np.copyto(readings["draw_w"], view.inventory.knee_w, where=stops)
        readings["term"][servers] = table.term
        # A look takes a silent server's low reading for a cap that has bitten already.
        np.copyto(readings["draw_w"], view.envelope.standing.cap_w, where=servers & view.silent)
        table.owed_since = np.where(servers, NEVER, table.owed_since)
        table.obeyed_at = freeze(readings)["heard"]
        return self.retaken(table, view.now)

    def retaken(self, table: ServerTable, now: LeaseTime) -> SiteSnapshot:
        """The view with this frozen table, and with nothing learned of what jobs want."""
        known = self._known
        if known.models:
            models = alias(known.models)
            models.wants = models.wants._replace(at=now)
            known = known._replace(models=models)
        sightings = self._sightings._replace(
            now=now, server_table=table, raised_cap_w=self.table.rise_cap_w.copy()
        )
        return self._estimator_type(known, sightings, self._allocations).look()[0]
