"""Totals by scope of a figure that each server has."""

from wattlease.control.arrays import Floats
from wattlease.control.frozen import derived
from wattlease.control.scopes import Scopes


class ScopeSums:
    """`sums[scope]` is the total there. One pass over the servers serves the site and all halls."""

    def __init__(self, scopes: Scopes, values: Floats) -> None:
        self._scopes, self.values = scopes, values

    def __getitem__(self, scope: int) -> float:
        if self._scopes.is_rack(scope):
            return self._scopes.total(self.values, scope)
        return self._halls_and_site[scope]

    @derived
    def _halls_and_site(self) -> list[float]:
        halls = self._scopes.by_hall(self.values).tolist()
        return [*halls, sum(halls)]
