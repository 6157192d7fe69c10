"""Where jobs can go: free servers, and how much more each commitment can bear."""

from collections import Counter
from functools import cached_property

import numpy as np

from wattlease.control.admission import PARK_HORIZON_S
from wattlease.control.office import Office
from wattlease.control.picture import Picture
from wattlease.ledger.records import Job
from wattlease.model import leases


class Room:
    """Valid for one round of decisions."""

    def __init__(self, office: Office, picture: Picture) -> None:
        self._office = office
        self._picture = picture
        inventory, roster = office.inventory, office.roster
        free = picture.responsive & ~picture.has_job & (office.fleet.readings["token"] == 0)
        free &= ~roster.asleep & ~roster.withdrawn & (picture.flags & leases.LEASED != 0)
        if office.limits:
            free &= picture.flags & leases.BLIND == 0
        self._free: dict[tuple[int, int], list[int]] = {}
        for server in np.flatnonzero(free).tolist():
            key = int(inventory.hall[server]), int(inventory.type[server])
            self._free.setdefault(key, []).append(server)
        self._promised: Counter[tuple[int, int]] = Counter()
        self.near = [x for x in office.limits.values() if x.due - picture.now < PARK_HORIZON_S]

    @property
    def empty(self) -> bool:
        return not any(self._free.values())

    @cached_property
    def _headroom_w(self) -> dict[str, float]:
        admission = self._office.admission(self._picture)
        return {name: admission.headroom_w(limit) for name, limit in self._office.limits.items()}

    def limited(self, hall: int) -> bool:
        return any(limit.covers(hall) for limit in self.near)

    def spare(self, workload: str, hall: int) -> int:
        key = hall, self._type(workload)
        return len(self._free.get(key, ())) - self._promised[key]

    def keep_for_moves(self) -> None:
        """Set aside the servers that jobs already on the move are heading for."""
        roster, halls = self._office.roster, self._office.inventory.hall_index
        for job in (*roster.departing.values(), *roster.waiting.values()):
            if job.hall in halls:
                self.keep(job, halls[job.hall])

    def keep(self, job: Job, hall: int) -> None:
        self._promised[hall, self._type(job.spec.workload)] += job.spec.servers

    def bears(self, workload: str, servers: int, hall: int | None) -> bool:
        """Charge a start to each commitment over its hall (None: any), if all can bear it."""
        site = self._office.inventory.site
        kind = site.server_types[self._type(workload)]
        # At worst each new server is cut off at its safe cap, where it could have been off.
        needed_w = servers * (kind.leaseless_cap_w - kind.off_w)
        over = [name for name, x in self._office.limits.items() if hall is None or x.covers(hall)]
        if any(self._headroom_w[name] < needed_w for name in over):
            return False
        for name in over:
            self._headroom_w[name] -= needed_w
        return True

    def promise(self, job: Job, halls: list[int]) -> int | None:
        """The first of these halls that can take the job."""
        spec = job.spec
        for hall in halls:
            fits = self.spare(spec.workload, hall) >= spec.servers
            if fits and self.bears(spec.workload, spec.servers, hall):
                self.keep(job, hall)
                return hall
        return None

    def take(self, job: Job, hall: int) -> list[int]:
        """The servers for a job that was promised this hall."""
        key, count = (hall, self._type(job.spec.workload)), job.spec.servers
        self._promised[key] -= count
        free = self._free[key]
        if job.why == "moved":
            names, left = self._office.inventory.names, set(job.servers)
            free.sort(key=lambda server: names[server] in left)
        servers, self._free[key] = free[:count], free[count:]
        return servers

    def _type(self, workload: str) -> int:
        inventory = self._office.inventory
        return inventory.type_index[inventory.site.workload_named[workload].server_type]
