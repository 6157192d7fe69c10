"""Which password to send a BMC, and when to send none, so that its account is not locked."""

import os
import time
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.model.ports import DeviceError
from wattlease.system.files import write_private

AGAIN_S = 0.5
"""A busy BMC refuses a good password now and then, so it gets one more try. With a controller's
two that makes four, and five is the usual threshold for a lock of minutes."""
LEAST_PAUSE_S = 65.0
"""A BMC that locks no account may still block an address that fails thrice in a minute."""
LONG_PAUSE_S = 960.0
"""For a BMC that does not say when it forgets refusals. Linux's faillock does after 15 minutes."""


class _Refusals(Struct, frozen=True):
    version: tuple[int, int]
    """Of the password's file, as its inode and time: the note holds nothing of the secret."""
    away_until: float
    pause_s: float


class BmcPassword:
    def __init__(self, url: str, file: str | None, note: Path | None) -> None:
        """`note` is a file in memory, through which a server's processes count together."""
        self._url, self._file, self._note = url, file, note
        self._refusals: _Refusals | None = None
        self._accepted = self._sent = self._filed = ""
        self._version = (0, 0)
        self._pause_s = LONG_PAUSE_S

    def follow_policy(self, threshold: float | None, forgets_s: float | None) -> None:
        """The server and a controller each try once in a pause, so it spans two of the BMC's."""
        if threshold == 0:
            self._pause_s = LEAST_PAUSE_S
        elif forgets_s:
            self._pause_s = LEAST_PAUSE_S + 2 * forgets_s

    def to_send(self) -> str:
        """One that works is kept until it is refused, since the file may change before the BMC."""
        if self._file is not None:
            with open(self._file, encoding="utf-8-sig") as file:
                self._filed, stat = file.read().rstrip("\r\n"), os.fstat(file.fileno())
            self._version = stat.st_ino, stat.st_mtime_ns
        outdated = self._accepted not in ("", self._filed)
        if not outdated and (known := self._known()) and time.monotonic() < known.away_until:
            raise self.refusal()
        self._sent = self._accepted or self._filed
        return self._sent

    def accepted(self) -> None:
        self._accepted = self._sent
        if self._sent == self._filed and self._known():
            self._refusals = None
            if self._note:
                with suppress(OSError):
                    self._note.unlink()

    def refused(self) -> bool:
        """True if the file holds another password, which may be tried at once."""
        self._accepted = ""
        if self._sent != self._filed:
            return True
        known = self._known()
        pause_s = min(self._pause_s, known.pause_s) if known else self._pause_s
        away_until = time.monotonic() + (pause_s if known else AGAIN_S)
        self._refusals = _Refusals(self._version, away_until, pause_s)
        if self._note:
            with suppress(OSError):
                write_private(self._note, msgspec.json.encode(self._refusals), sync=False)
                self._refusals = None
        return False

    def refusal(self) -> DeviceError:
        cause = f"{self._url} refused the user name or password"
        if self._file is None:
            return DeviceError(f"{cause}: give devices.redfish a username and password_file")
        return DeviceError(f"{cause}: it is tried again as soon as {self._file} is saved")

    def _known(self) -> _Refusals | None:
        """The refusals in a row of the file as it now is."""
        known = self._refusals
        if known is None and self._note:
            with suppress(OSError, msgspec.DecodeError):
                known = msgspec.json.decode(self._note.read_bytes(), type=_Refusals)
        return known if known and known.version == self._version else None
