"""Holds each rated scope's true power to its rating, at every step from time 0."""

from collections.abc import Iterator
from math import inf

import numpy as np

from wattlease.model.tree import Scope
from wattlease_lab.backends.simulated.scope_meter import ScopeMeter
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.misses import Owing


def check(scopes: tuple[Scope, ...], meter: ScopeMeter) -> Iterator[Finding]:
    for scope in scopes:
        if scope.rating_w is None or not meter.watches(scope.where):
            continue
        t_s, power_w = meter.between(scope.where, 0.0, inf)
        if (over := power_w.max(initial=0) / scope.rating_w - 1) > 0:
            rating_mw = np.full(len(t_s), scope.rating_w / 1e6)
            miss = Owing("limit", 0.0, t_s, power_w / 1e6, rating_mw, rating_mw).peak_miss()
            when = f"at {t_s[power_w.argmax()]:.2f} s"
            yield Finding("rating", f"{scope.title} was {over:.1%} over its rating {when}", miss)
