"""The seam through which a drill cuts, loses and delays traffic. Production has no gate."""

from typing import Protocol


class Gate(Protocol):
    """`node` is the local end and `peer` the other."""

    def send(self, node: str, peer: str) -> float | None:
        """The seconds by which to delay a message, or None to lose it."""

    def receive(self, node: str, peer: str) -> bool:
        """Whether a message that has arrived is let in."""
