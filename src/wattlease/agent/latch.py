"""What a fired server remembers, so that no leader that has not logged the firing can undo it."""

from wattlease.model.triggers import Fire, Trigger

KEPT_RELEASES = 16
"""Twice the most reserves that are armed at once. Any older order quotes a forgotten request."""


def _covers(one: Trigger, other: Trigger) -> bool:
    return one.key == other.key and one.share >= other.share


class Latch:
    __slots__ = ("_released", "triggers")

    def __init__(self) -> None:
        self.triggers: tuple[Trigger, ...] = ()
        """While there are any, the server takes no raise."""
        self._released: tuple[Trigger, ...] = ()

    def take(self, fire: Fire) -> bool:
        """Whether to obey it. A copy of an order whose triggers were released changes nothing."""
        if news := [x for x in fire.release if not self._is_released(x)]:
            self._released = (*self._released, *news)[-KEPT_RELEASES:]
        live = [x for x in fire.latch if not self._is_released(x)]
        deepest = {x.key: x for x in sorted((*live, *self.triggers), key=lambda x: x.share)}
        self.triggers = tuple(x for x in deepest.values() if not self._is_released(x))
        return bool(live)

    def begin_history(self) -> None:
        """A restored log numbers its next firings as the lost log numbered some that are over."""
        self._released = ()

    def _is_released(self, trigger: Trigger) -> bool:
        return any(_covers(each, trigger) for each in self._released)
