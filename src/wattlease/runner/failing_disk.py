"""A runner that keeps its daemon alive while the state disk is dead or hung.

All that pauses and resumes a rank is in memory. Everything else touches the disk, and is done on a
thread of its own. If that fails or hangs while the rank lives, the answer comes from memory. So the
agent keeps its lease, and the rank is still resumed, but it cannot save until the disk is back.
"""

import logging
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

from wattlease.model.jobs import StopReason
from wattlease.model.ports import LocalCheckpoint, Rank, SaveError
from wattlease.model.tasks import Start
from wattlease.runner.instance import Instance
from wattlease.runner.runner import ProcessRunner

Answer = TypeVar("Answer")
PATIENCE_S = 1.0
"""How long the disk is waited for, once in each hang. A lease outlasts that."""
_log = logging.getLogger(__name__)


class DiskThread(threading.Thread):
    """Does its work in the order given. Unlike an executor's, it cannot hold up an exit."""

    def __init__(self) -> None:
        super().__init__(daemon=True)
        self._queue: SimpleQueue[tuple[Callable[[], Any], Future[Any]]] = SimpleQueue()
        self._newest: Future[Any] | None = None
        self.start()  # Now, since a job can use up the server's threads.

    @property
    def is_behind(self) -> bool:
        return self._newest is not None and not self._newest.done()

    def submit(self, work: Callable[[], Answer]) -> Future[Answer]:
        self._newest = future = Future[Answer]()
        self._queue.put((work, future))
        return future

    def run(self) -> None:
        while True:
            work, future = self._queue.get()
            try:
                future.set_result(work())
            except Exception as error:
                future.set_exception(error)


class DiskWaryRunner(ProcessRunner):
    def __init__(self, *given: Any, **named: Any) -> None:
        super().__init__(*given, **named)
        self._disk = DiskThread()
        self._last_rank: Rank | None = None
        self._disk_error = ""

    def scan(self) -> Rank | None:
        self._last_rank = self._ask_disk(self._scan_disk, self._recall)
        return self._last_rank

    def save(self, number: int, hold: bool) -> None:
        self._ask_disk(partial(super().save, number, hold), self._cannot_save)

    def snapshot(self, number: int) -> LocalCheckpoint | None:
        return self._ask_disk(partial(super().snapshot, number), self._cannot_save)

    def lacks_room(self) -> bool:
        """On a dead disk it does, so that no offer counts on parking the job."""
        return self._ask_disk(super().lacks_room, lambda _: bool(self._disk_error))

    def release(self) -> None:
        self._ask_disk(super().release, _lift_hold, even_late=True)

    def acknowledge(self, number: int) -> None:
        """The job must hear of it before the order is lifted, or it takes the save for failed."""
        on_disk = partial(super().acknowledge, number)
        self._ask_disk(on_disk, lambda instance: instance.folder.announce(number), even_late=True)

    catch_up = acknowledge

    def wind_down(self, grace_s: float) -> bool:
        return self._ask_disk(partial(super().wind_down, grace_s), lambda _: not self._disk_error)

    def stop(self, why: StopReason) -> None:
        on_disk = partial(super().stop, why)
        self._ask_disk(on_disk, partial(self._let_go, on_disk))

    def launched_by(self) -> Start | None:
        return self._ask_disk(super().launched_by, lambda _: None)

    def log(self, job: int) -> str:
        return self._ask_disk(partial(super().log, job), lambda _: "the state disk gives no answer")

    def write(self, work: Callable[[], None]) -> None:
        """Any other change to the disk. On a hung one it is made once the disk is back."""
        self._ask_disk(work, lambda _: None, even_late=True)

    def _ask_disk(
        self,
        work: Callable[[], Answer],
        from_memory: Callable[[Instance], Answer],
        even_late: bool = False,
    ) -> Answer:
        """With no live rank in memory, nothing is gained by going on, so it waits or raises.

        Work that finds the disk hung is dropped unless `even_late`, as its caller repeats it.
        """
        if threading.current_thread() is self._disk:
            return work()
        if self._disk.is_behind and (instance := self._live_in_memory()):
            if even_late:
                self._disk.submit(work)
            return from_memory(instance)
        future = self._disk.submit(work)
        in_time = bool(wait([future], PATIENCE_S).done)
        error = future.exception() if in_time else None
        if (isinstance(error, OSError) or not in_time) and (instance := self._live_in_memory()):
            if not self._disk_error:
                _log.warning("going on without the state disk: %s", error or "it is slow or hung")
            self._disk_error = str(error or "")
            return from_memory(instance)
        return future.result()

    def _instance(self) -> Instance | None:
        """A pause or a resume comes here on the daemon's own thread, which must not wait."""
        known = None if threading.current_thread() is self._disk else self._live_in_memory()
        return known or super()._instance()

    def _live_in_memory(self) -> Instance | None:
        known, found, last = self._known, self._memory.newest(), self._last_rank
        if known and found and last and found[0] == known.record and last.token == found[0].token:
            return known if known.group.alive() else None
        return None

    def _scan_disk(self) -> Rank | None:
        rank = super().scan()
        self._disk_error = ""
        return rank

    def _recall(self, instance: Instance) -> Rank | None:
        return self._last_rank and instance.look_in_memory(self._last_rank)

    def _cannot_save(self, _: Instance) -> None:
        """A disk that is only slow may yet take the checkpoint, so that fails no attempt."""
        if self._disk_error:
            raise SaveError(f"the server's state disk has failed: {self._disk_error}")

    def _let_go(self, on_disk: Callable[[], None], instance: Instance) -> None:
        """Our own rank's stop is recorded once the disk is back, or it would look like a crash.

        To stop another scheduler's job is to resume it, which must never happen late.
        """
        if instance.record.external is not None:
            self.resume()
            instance.let_go()
        instance.end()
        if instance.record.external is None:
            self._disk.submit(on_disk)


def _lift_hold(instance: Instance) -> None:
    instance.folder.order_save(0, hold=False)
