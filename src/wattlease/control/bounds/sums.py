"""Totals by scope of a figure that each server has."""

from wattlease.control.arrays import Floats
from wattlease.control.frozen import derived
from wattlease.control.scopes import Scopes


class ScopeSums:
    """`sums[scope]` is the total there. One pass over the servers serves all recorded scopes."""

    def __init__(self, scopes: Scopes, values: Floats) -> None:
        self._scopes, self.values = scopes, values

    def __getitem__(self, scope: int) -> float:
        if self._scopes.is_recorded(scope):
            return self._recorded[scope]
        return self._scopes.total(self.values, scope)

    @derived
    def _recorded(self) -> list[float]:
        sums: list[float] = self._scopes.by_scope(self.values).tolist()
        return sums
