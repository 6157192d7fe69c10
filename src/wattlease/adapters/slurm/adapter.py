"""One of a site's adapters, which stands by unless it is the active one."""

from wattlease.adapters.slurm.active import ActiveAdapter
from wattlease.adapters.slurm.faults import Faults
from wattlease.adapters.slurm.ports import ClusterApi, LogPort, Slurm
from wattlease.adapters.slurm.rules import SlurmSettings
from wattlease.adapters.slurm.seat import AdapterSeat
from wattlease.api.errors import ApiError
from wattlease.model.site import Site


class SlurmAdapter:
    def __init__(
        self,
        name: str,
        site: Site,
        settings: SlurmSettings,
        slurm: Slurm,
        cluster: ClusterApi,
        log: LogPort,
    ) -> None:
        """No other adapter that is running may have this `name`."""
        self._site = site
        self._settings = settings
        self._slurm = slurm
        self._cluster = cluster
        self._log = log
        self._seat = AdapterSeat(name, slurm, site.index_of, settings.poll_s)
        self._faults = Faults(log)
        self._active: ActiveAdapter | None = None
        self._standing_by = False

    def step(self, now: float) -> None:
        """`now` is in Unix seconds, as Slurm's times are."""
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
            self._active = ActiveAdapter(
                self._site,
                self._settings,
                self._slurm,
                self._cluster,
                self._faults,
                settled_at,
                now,
            )
            self._standing_by = False
            self._log("active")
        seat.keep(now, self._active.heard_at, self._active.settled_at)

    def _leader_answers(self) -> bool:
        try:
            self._cluster.status()
        except ApiError:
            return False
        return True
