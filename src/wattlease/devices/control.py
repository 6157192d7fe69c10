"""What every way of capping a whole server offers."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any, Protocol

from wattlease.model.ports import DeviceError

PROBE_SHARE = 0.95
"""Of the present limit: a step that rounding cannot hide, and that a job hardly feels."""
READ_BACK_WAITS_S = (0.0, 0.25, 0.5, 1.0)
"""A BMC may answer a change before it shows it."""

Limits = Mapping[str, Any]
"""Every setting that a cap changes, by name, in the hardware's own units."""


class Limited(Protocol):
    def limits(self) -> Limits: ...

    def restore(self, limits: Limits) -> None: ...


class Control(Limited, Protocol):
    """Each call may block on a driver or a network, and may raise `DeviceError`."""

    @property
    def sample_s(self) -> float:
        """How often it is worth reading."""

    @property
    def hung_calls(self) -> int:
        """How many threads are lost in a part that does not answer. Another can reach the rest."""

    def draw_w(self) -> float: ...

    def set_cap(self, cap_w: float) -> None: ...

    def cap_w(self) -> float:
        """What the limits in force come to."""

    def range_w(self) -> tuple[float, float] | None:
        """The lowest and highest cap, if the hardware states them."""

    def probe(self, min_cap_w: float) -> None:
        """Lower the limits for a moment, since only a write shows that they can be set."""


class TimeSource(Protocol):
    """The `time` module, or a stand-in for it."""

    def monotonic(self) -> float: ...

    def sleep(self, seconds: float, /) -> None: ...


@contextmanager
def restoring(part: Limited, ours: Callable[[], bool] = lambda: True) -> Iterator[dict[str, Any]]:
    """Gives what it will put back, unless the limit is no longer `ours`: an agent may set one."""
    found = dict(part.limits())
    try:
        yield found
    finally:
        try:
            if part.limits() != found and ours():
                part.restore(found)
        except DeviceError as error:
            raise DeviceError(f"could not restore the limits to {dict(found)}: {error}") from error
