"""The GPUs' part of a server's throttle. A thread waits on the driver, so no caller has to."""

import logging
import threading
from collections.abc import Callable
from functools import partial

from wattlease.devices.clock_locks import ClockLocks
from wattlease.model.ports import DeviceError

LOOK_S = 1.0
REST_LOOKS = 30
"""The thread rests after this many looks with no call, as in a guard whose agent is well."""
SETTLE_WAIT_S = 15.0

_log = logging.getLogger(__name__)


class GpuClocks:
    """Locks stay when this process ends, and any process with the same note can undo them."""

    def __init__(self, locks: ClockLocks, look_s: float = LOOK_S) -> None:
        """Starts a thread, so make it after any fork. The driver is opened at the first call."""
        self._locks, self._look_s = locks, look_s
        self._changed = threading.Condition()
        self._asked: float | None = None
        self._working = self._closed = False
        self._failure: str | None = None
        self._hindrance: str | None = None
        """What the last look found in a lock's way."""
        self._looks_left = 0
        threading.Thread(target=self._serve, name="clocks", daemon=True).start()

    def set_share(self, share: float) -> None:
        """Ask for this share of the draw above idle. Only the latest that waits is set.

        It does not wait, so it raises `DeviceError` if the share before this one failed.
        """
        if not 0 < share <= 1:
            raise DeviceError(f"{share} is no share")
        with self._changed:
            self._asked = share
            self._changed.notify_all()
            if self._failure:
                raise DeviceError(self._failure)

    def release(self) -> None:
        """Put the clocks back as they were found, if any process has locked them."""
        self.set_share(1.0)

    def is_ready(self) -> bool:
        """False if it is known that a lock would fail, or would not lower the draw.

        While this is asked, the clock in use is watched, which makes the first lock truer.
        """
        with self._changed:
            resting, self._looks_left = not self._looks_left, REST_LOOKS
            if resting:
                self._changed.notify_all()
            return not (self._failure or self._hindrance)

    def settle(self) -> None:
        """Wait until the last share is set, and raise `DeviceError` if that failed."""
        with self._changed:
            if not self._changed.wait_for(
                lambda: self._asked is None and not self._working, SETTLE_WAIT_S
            ):
                raise DeviceError("the GPUs did not answer")
            if self._failure:
                raise DeviceError(self._failure)

    def close(self) -> None:
        """Finish setting the last share, which stays. Raises as `settle` does."""
        with self._changed:
            self._closed = True
            self._changed.notify_all()
        self.settle()

    def _serve(self) -> None:
        while True:
            with self._changed:
                if self._asked is None and not self._closed:
                    resting = not self._looks_left and not self._failure
                    self._changed.wait(None if resting else self._look_s)
                share, self._asked = self._asked, None
                if share is None and self._closed:
                    return
                self._working = share is not None
                self._looks_left = max(0, self._looks_left - (share is None))
            if share is not None:
                self._set(share)
            else:
                self._look()

    def _set(self, share: float) -> None:
        failure = self._try(partial(self._locks.set_share, share), self._failure)
        with self._changed:
            self._failure = failure
            self._working = False
            self._changed.notify_all()

    def _look(self) -> None:
        if self._failure:  # The note's share is tried again, since another process may have asked.
            note = self._locks.noted()
            self._set(note.share if note else 1.0)
        self._hindrance = self._try(self._locks.look, self._hindrance)

    def _try(self, step: Callable[[], None], cause_before: str | None) -> str | None:
        """Any error is the device's here: a dead thread could never lock again."""
        try:
            step()
        except Exception as error:
            cause = str(error) if isinstance(error, DeviceError) else repr(error)
            if cause != cause_before:
                _log.warning("the GPUs' clocks cannot be locked: %s", cause)
            self._locks.forget_driver()
            return cause
        return None
