"""The calls that have been decided, for as long as a copy of one could still come."""

from msgspec import Struct

from wattlease.model.api import Problem
from wattlease.model.calls import REMEMBERED_S, Call

SWEEP_S = 10.0


class Decided(Struct, frozen=True, array_like=True, gc=False):
    until_s: float
    problem: Problem | None
    """None if the call was carried out."""


class DecidedCalls(Struct):
    by_key: dict[str, Decided] = {}
    swept_s: float = 0.0

    def add(self, call: Call, problem: Problem | None, at_s: float) -> bool:
        """False if an earlier copy has decided it. An entry that came to nothing gets its error."""
        if abs(at_s - self.swept_s) > SWEEP_S:
            self.by_key = {key: it for key, it in self.by_key.items() if it.until_s > at_s}
            self.swept_s = at_s
        if (first := self.by_key.get(call.key)) and (first.problem or not problem):
            return False
        self.by_key[call.key] = Decided(call.expires_s + REMEMBERED_S, problem)
        return True
