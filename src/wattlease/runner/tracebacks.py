"""Python and Java exit 1 when they crash, and GROMACS when it has saved. Their output differs."""

import fcntl
import mmap
import sys
import termios

HEADINGS = (b"Traceback (most recent call last)", b'Exception in thread "main"')


class Tracebacks:
    """The keeper reads the job's output, and shares this with the supervisor that it forks."""

    def __init__(self, output: int) -> None:
        self._output = output
        self._seen = mmap.mmap(-1, 1)

    def look_in(self, text: bytes) -> None:
        if any(heading in text for heading in HEADINGS):
            self._seen[0] = 1

    def forget(self) -> None:
        self._seen[0] = 0

    @property
    def seen(self) -> bool:
        return bool(self._seen[0])

    @property
    def unread(self) -> int:
        """Bytes of output that the keeper has yet to look at."""
        return int.from_bytes(fcntl.ioctl(self._output, termios.FIONREAD, bytes(4)), sys.byteorder)
