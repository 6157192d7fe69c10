"""One of a site's adapters, which stands by unless it is the active one."""

from collections.abc import Callable
from typing import Protocol

from wattlease.adapters.common.faults import Faults
from wattlease.adapters.common.ports import ClusterApi, LogPort
from wattlease.adapters.common.seat import AdapterSeat
from wattlease.api.errors import ApiError
from wattlease.model.schedulers import SchedulerName
from wattlease.model.site import Site


class ActiveRole(Protocol):
    @property
    def heard_at(self) -> float:
        """When a leader last took its report."""

    @property
    def settled_at(self) -> float:
        """All time that jobs lost before this has been lent."""

    def step(self, now: float) -> None: ...


Activate = Callable[[Faults, float, float], ActiveRole]
"""It is also given the time up to which earlier adapters have lent all that was lost, and now."""


class SeatedAdapter:
    def __init__(
        self,
        scheduler: SchedulerName,
        site: Site,
        seat: AdapterSeat,
        activate: Activate,
        cluster: ClusterApi,
        log: LogPort,
    ) -> None:
        self._site = site
        self._seat = seat
        self._activate = activate
        self._cluster = cluster
        self._log = log
        self._faults = Faults(scheduler, log)
        self._active: ActiveRole | None = None
        self._standing_by = False

    def step(self, now: float) -> None:
        """`now` is in Unix seconds, as a scheduler's times are."""
        with self._faults.trying("keep_seat", now):
            self._keep_seat(now)
        if self._active:
            self._active.step(now)
        elif not self._standing_by:
            self._faults.report(self._cluster, self._site, now)

    def stop(self, now: float) -> None:
        with self._faults.trying("leave_seat", now):
            self._seat.leave(now)

    def _keep_seat(self, now: float) -> None:
        seat = self._seat
        seat.read()
        if not seat.may_take(now, self._leader_answers):
            if not self._standing_by and seat.note:
                self._log("standing_by", active=seat.note.name)
            self._active, self._standing_by = None, True
            return
        if self._active is None or not seat.is_ours:
            settled_at = min(seat.note.settled, now) if seat.note else now
            self._faults.clear()
            self._active = self._activate(self._faults, settled_at, now)
            self._standing_by = False
            self._log("active")
        seat.keep(now, self._active.heard_at, self._active.settled_at)

    def _leader_answers(self) -> bool:
        try:
            self._cluster.status()
        except ApiError:
            return False
        return True
