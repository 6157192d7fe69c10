"""What every way of capping a whole server offers."""

from collections.abc import Mapping
from typing import Any, Protocol

Limits = Mapping[str, Any]
"""Every setting that a cap changes, by name, in the hardware's own units."""


class Control(Protocol):
    """Each call may block on a driver or a network, and may raise `DeviceError`."""

    @property
    def sample_s(self) -> float:
        """How often it is worth reading."""

    def draw_w(self) -> float: ...

    def set_cap(self, cap_w: float) -> None: ...

    def range_w(self) -> tuple[float, float] | None:
        """The lowest and highest cap, if the hardware states them."""

    def limits(self) -> Limits: ...

    def restore(self, limits: Limits) -> None: ...


class Clock(Protocol):
    """The `time` module, or a stand-in for it."""

    def monotonic(self) -> float: ...

    def sleep(self, seconds: float, /) -> None: ...
