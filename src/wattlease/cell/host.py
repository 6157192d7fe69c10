"""What a cell's process needs of the machine that it runs on. It has no disk."""

from typing import Any, Protocol

from wattlease.control.host import Lap


class CellHost(Protocol):
    def send(self, to: str, message: Any) -> None: ...

    def connected(self, name: str) -> bool: ...

    def stopwatch(self) -> Lap: ...

    def log(self, event: str, **fields: object) -> None: ...
