"""Work that may hang, as on a dead disk, and that must hold up nothing else."""

import logging
import threading
from collections.abc import Callable
from contextlib import suppress

_log = logging.getLogger(__name__)


class Sidetrack:
    """Does one piece of work at a time, on a thread. A failure is logged, and ends nothing."""

    def __init__(self, subject: str) -> None:
        self._subject = subject
        self._thread: threading.Thread | None = None
        self._failure = ""

    def start(self, work: Callable[[], object], wait_s: float = 0.0) -> None:
        """Waits up to `wait_s` for it. It is dropped if the last goes on, or no thread starts."""
        if self._thread is None or not self._thread.is_alive():
            self._thread = threading.Thread(target=self._do, args=(work,), daemon=True)
            with suppress(RuntimeError):  # A job can use up the server's threads.
                self._thread.start()
                self._thread.join(wait_s)

    def _do(self, work: Callable[[], object]) -> None:
        try:
            work()
            self._failure = ""
        except Exception as error:
            if repr(error) != self._failure:
                self._failure = repr(error)
                _log.warning("%s failed: %s", self._subject, error)
