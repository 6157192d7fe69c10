"""A step that fails is logged and reported, and the others still run."""

import traceback
from collections.abc import Iterator
from contextlib import contextmanager

from wattlease.adapters.common.ports import ClusterApi, LogPort
from wattlease.api.errors import ApiError
from wattlease.model.api import MAX_FAULT_CHARS, Occupied
from wattlease.model.ports import SchedulerError
from wattlease.model.schedulers import SchedulerName
from wattlease.model.site import Site

REPEAT_S = 30.0


class Faults:
    def __init__(self, scheduler: SchedulerName, log: LogPort) -> None:
        self._scheduler, self.log = scheduler, log
        self._complained_at: dict[str, float] = {}
        self._by_step: dict[str, str] = {}
        """What was refused, or was not understood, when each last ran."""

    @property
    def text(self) -> str | None:
        """A report that has this tells the cluster to stop counting on us."""
        return "; ".join(dict.fromkeys(self._by_step.values()))[:MAX_FAULT_CHARS] or None

    def refused(self, step: str) -> bool:
        return step in self._by_step

    def clear(self) -> None:
        self._by_step.clear()

    def report(self, cluster: ClusterApi, site: Site, now: float) -> None:
        """For a pass in which the scheduler could not be read."""
        with self.trying("report_fault", now):
            occupied = [Occupied(tuple(site.index_of), None)]
            cluster.report_occupancy(occupied, self.text, scheduler=self._scheduler)

    @contextmanager
    def trying(self, step: str, now: float) -> Iterator[None]:
        try:
            yield
        except (ApiError, SchedulerError) as error:
            if isinstance(error, SchedulerError) or error.code != "unavailable":
                self._by_step[step] = str(error).encode(errors="replace").decode()
            self._complain(step, now, why=str(error))
        except Exception as error:  # It would end every adapter in turn, and with them all loans.
            self._by_step[step] = ascii(error)
            self._complain(step, now, why=repr(error), traceback=traceback.format_exc())
        else:
            self._by_step.pop(step, None)

    def _complain(self, step: str, now: float, **facts: object) -> None:
        if abs(now - self._complained_at.get(step, 0.0)) >= REPEAT_S:
            self._complained_at[step] = now
            self.log("step_failed", step=step, **facts)
