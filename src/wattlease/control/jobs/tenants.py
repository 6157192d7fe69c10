"""Tells each shared server which of its tenants it may pause, whenever the ledger changes that."""

import numpy as np

from wattlease.control.arrays import LONG_AGO
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.model.tasks import SetTenants, TenantsSet

TELL_AGAIN_S = 0.5


class TenantTeller:
    """A `Start` carries the first revision. A new leader tells every later one again."""

    def __init__(self, allocations: Allocations, grants: Grants) -> None:
        self._allocations, self._grants = allocations, grants
        count = allocations.inventory.count
        self._token = np.zeros(count, np.uint32)
        self._revision = np.zeros(count, int)
        """By server, with `_token`: the newest that its agent has confirmed."""
        self._told_at = np.full(count, LONG_AGO)

    def tick(self, view: SiteSnapshot) -> None:
        if not view.allocations.has_external:
            return
        allocations = self._allocations
        confirmed = self._revision * (self._token == allocations.token)
        behind = (allocations.tenants_revision > confirmed) & view.responsive & view.current
        for server in np.flatnonzero(behind & (self._told_at < view.now - TELL_AGAIN_S)).tolist():
            if (job := allocations.job_on(server)) and job.spec.tenants:
                self._told_at[server] = view.now
                self._grants.give(server, SetTenants(job.token, job.spec.tenants))

    def confirmed(self, server: int, reply: TenantsSet) -> None:
        self._token[server], self._revision[server] = reply.token, reply.revision
