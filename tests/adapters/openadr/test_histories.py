"""Drawn histories of a grid's events, an operator's cancels, restores and the adapter's death.

What is owed is worked out here from what was drawn, with none of the adapter's code.
"""

import math
from dataclasses import dataclass, replace
from random import Random

import pytest

from tests.adapters.openadr.book import LOAD_MW
from tests.adapters.openadr.grid import seconds
from tests.adapters.openadr.ven import Ven, version
from tests.api.fakes import NOON

GRID_S = 20
"""Every time that is drawn is a multiple of this, so a look in between sees each stretch."""


class DiedError(BaseException):
    pass


@dataclass(frozen=True)
class Order:
    id: str
    number: int
    drops_mw: tuple
    begin_s: int
    each_s: int
    ramp_s: int
    priority: int
    issued_s: int
    cancelled: bool = False

    @property
    def end_s(self):
        return self.begin_s + self.each_s * len(self.drops_mw)

    def dispatch(self):
        terms = {"begin_s": self.begin_s, "each_s": self.each_s, "issued_s": self.issued_s}
        terms |= {"ramp": f"PT{self.ramp_s}S", "priority": self.priority, "id": self.id}
        status = "cancelled" if self.cancelled else "far"
        return version(self.number, *self.drops_mw, status=status, **terms)

    def asked_mw(self, at_s, seen_s):
        """An interval that had begun when it was seen is due a ramp-up period after that."""
        if self.cancelled or not self.begin_s <= at_s < self.end_s:
            return 0
        index = int((at_s - self.begin_s) // self.each_s)
        ramps = self.begin_s + index * self.each_s <= seen_s and at_s < seen_s + self.ramp_s
        return 0 if ramps else self.drops_mw[index]

    def replaces(self, other, at_s):
        senior = 0 < self.priority < (other.priority or math.inf)
        return senior and not self.cancelled and self.begin_s <= at_s < self.end_s


class History:
    def __init__(self, seed):
        self.random, self.ven = Random(seed), Ven()
        self.book = self.ven.book
        self.orders, self.seen_s, self.answers, self.vetoed = {}, {}, {}, set()
        self.backup, self.opt_ins = None, 0
        self.calls_left, self.floor = math.inf, {}
        self.call, self.book._call = self.book._call, self.watched_call

    def watched_call(self, request):
        answer = self.call(request)
        self.check_floor()
        self.calls_left -= 1
        if not self.calls_left:
            raise DiedError
        return answer

    def held_mw(self, id, times_s):
        targets = [
            ((it.since - NOON).total_seconds(), (it.until - NOON).total_seconds(), it.target_mw)
            for name in self.book.live
            if name.startswith(f"openadr/{id}")
            for it in self.book.view(name).targets
        ]
        return {
            at_s: LOAD_MW - min((mw for a, b, mw in targets if a <= at_s < b), default=LOAD_MW)
            for at_s in times_s
        }

    def ahead_s(self):
        return range(self.ven.at_s + GRID_S // 2, self.ven.at_s + 1600, GRID_S)

    def opted_in(self):
        return [it for it in self.orders.values() if self.answers.get(it.id) == (it.number, True)]

    def owed_mw(self, order, at_s):
        replaced = any(other.replaces(order, at_s) for other in self.opted_in())
        return 0 if replaced else order.asked_mw(at_s, self.seen_s[order.id])

    def check_floor(self):
        """After every call: what is in force, and asked for before and after, is never given up."""
        for at_s, mw in self.held_mw("", self.floor).items():
            assert mw >= self.floor[at_s], f"only {mw} MW is held at {at_s} s, between two calls"

    def check(self):
        times_s = self.ahead_s()
        for order in self.opted_in():
            for at_s, mw in self.held_mw(order.id, times_s).items():
                assert mw >= self.owed_mw(order, at_s), f"{mw} MW at {at_s} s for {order}"
        for order in self.orders.values():
            over_s = 0 if order.cancelled or order.id in self.vetoed else order.end_s
            after_s = [at_s for at_s in times_s if at_s > over_s]
            assert not any(self.held_mw(order.id, after_s).values()), f"{order} is held too long"
        assert not self.vetoed & {order.id for order in self.opted_in() if not order.cancelled}

    def settle(self):
        """The adapter may die after any call. Its successor takes over at once."""
        listed = [order.dispatch() for order in self.orders.values()]
        self.calls_left = self.random.choice([math.inf, self.random.randint(1, 8)])
        try:
            self.ven.hears(*listed)
        except DiedError:
            self.restart()
            self.ven.hears(*listed)
        self.calls_left, self.floor = math.inf, {}
        for order in self.orders.values():
            self.answers[order.id] = order.number, self.ven.said[order.id].opt_in
        self.opt_ins += len(self.opted_in())

    def restart(self):
        """To a new adapter, a modification is as new as the poll that brings it."""
        self.ven.restart()
        self.seen_s = dict.fromkeys(self.orders, self.ven.at_s)

    def modify(self):
        choose, id, now_s = self.random.choice, self.random.choice("ab"), self.ven.at_s
        drops_mw = self.random.choices([0, 2, 6, 9, 30], [1, 4, 4, 4, 1], k=choose([1, 2, 3]))
        draws = {
            "drops_mw": tuple(drops_mw),
            "begin_s": now_s + choose([-100, 0, 40, 200]),
            "each_s": choose([200, 300, 400]),
            "ramp_s": choose([5, 40, 160]),
            "priority": choose([0, 1, 2]),
        }
        old = self.orders.get(id)
        if old is None:
            new = Order(id, 0, issued_s=now_s, **draws)
        else:
            some = dict(self.random.sample(sorted(draws.items()), choose([1, 1, 2, 3])))
            cancelled = self.random.random() < 0.15
            new = replace(old, number=old.number + 1, issued_s=now_s, cancelled=cancelled, **some)
        soon_s = now_s + GRID_S // 2
        if old in self.opted_in() and len(self.orders) == 1 and new.begin_s <= now_s:
            refusable = 30 in new.drops_mw[(soon_s - new.begin_s) // new.each_s + 1 :]
            if refusable and not new.cancelled and soon_s < new.end_s:
                self.floor = {soon_s: self.owed_mw(old, soon_s)}
        self.orders[id], self.seen_s[id] = new, now_s

    def cancel_as_operator(self):
        if self.book.live:
            part = self.random.choice(self.book.live)
            self.book.cancel(part, by="operator")
            self.vetoed.add(part.split("/")[1])
            self.backup = None

    def back_up_or_restore(self):
        if self.backup is None:
            self.backup = self.book.backup()
        else:
            self.book.records, self.backup = self.backup, None
            self.seen_s = dict.fromkeys(self.orders, self.ven.at_s)

    def step(self):
        self.ven.at_s += self.random.choice([GRID_S, GRID_S, 3 * GRID_S, 10 * GRID_S])
        self.book.least_notice = seconds(self.random.choice([1, 1, 1, 2]))
        acts = [self.modify, self.back_up_or_restore, self.restart, self.cancel_as_operator]
        self.random.choices(acts, [14, 5, 2, 0.5])[0]()
        self.settle()
        self.check()


def play(seed):
    history = History(seed)
    for _ in range(20):
        history.step()
    return history.opt_ins


@pytest.mark.parametrize("seed", [*range(60), 309])
def test_all_that_has_opt_in_is_in_the_log_as_deep_and_as_early(seed):
    assert play(seed)
