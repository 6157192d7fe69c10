"""Times the stages of a leader's rounds: each call that the round makes to one of its parts."""

import time
from collections import Counter
from functools import wraps
from inspect import isfunction

from wattlease.control import replica

LEAST_S = 2e-5
"""Stages that take less than this a round are shown together."""


def _plan_in_one_piece(given):
    """So that a large site's plan is one call, which can be timed."""
    yield
    return replica.plan(given)


class Stages:
    """A view works a value out when it is first asked for, so the first asker pays for it."""

    def __init__(self, leader):
        self._spent_s, self._step_s, self._inside = Counter(), Counter(), False
        self._originals = []
        self._originals.append((replica, "plan", replica.plan))
        replica.plan = self._timed(replica.plan)
        self._originals.append((replica, "plan_in_pieces", replica.plan_in_pieces))
        replica.plan_in_pieces = _plan_in_one_piece
        for kind in {type(part) for part in vars(leader).values()}:
            for name, call in list(vars(kind).items()):
                if kind.__module__.startswith("wattlease.control") and isfunction(call):
                    self._originals.append((kind, name, call))
                    setattr(kind, name, self._timed(call))

    def _timed(self, call):
        @wraps(call)
        def timed(*given, **named):
            if self._inside:
                return call(*given, **named)
            self._inside, began = True, time.thread_time()
            try:
                return call(*given, **named)
            finally:
                self._step_s[call.__qualname__] += time.thread_time() - began
                self._inside = False

        return timed

    def stepped(self, was_round):
        """Call after each of the controller's steps."""
        if was_round:
            self._spent_s += self._step_s
        self._step_s.clear()

    def finish(self, rounds_s):
        """The mean time of each stage in a round, the longest first."""
        for original in self._originals:
            setattr(*original)
        count = len(rounds_s)
        each_s = {name: s / count for name, s in self._spent_s.most_common() if s > LEAST_S * count}
        return each_s | {"the rest": sum(rounds_s) / count - sum(each_s.values())}
