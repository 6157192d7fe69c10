"""A round can be planned in another process, or later, while the leader goes on."""

from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.control.plan.round import plan
from wattlease.control.power.governor import FRESH_S, LOST_S
from wattlease.control.replica import Replica
from wattlease.model import api
from wattlease_lab.backends.simulated.parts import Parts


def test_an_event_is_kept_with_every_plan_made_in_another_process():
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        made = []

        class Remote(Replica):
            def make_plan(self, leader, request, now):
                host, its = self._host, pool.submit(plan, request.given).result()
                made.append(len(its.falls.servers))
                host.later(
                    0.02, lambda: self.planned(leader.term, request.number, its, host.clock.read())
                )

        live = LiveSite(parts=Parts(replica=Remote))
        before_mw = live.power_mw()
        made.clear()
        live.assert_kept(live.take_offer("e", 3, hold_s=10))
        live.wait(10)
    assert sum(made) >= 15
    assert live.power_mw() == pytest.approx(before_mw, rel=0.02)


class HeldPlans:
    """A site whose plans a test can keep back, and hand over when it likes."""

    def __init__(self):
        self.wanted, self.held = lambda made: False, []
        site = self

        class Holding(Replica):
            def make_plan(self, leader, request, now):
                if site.wanted(made := plan(request.given)):
                    site.held.append((leader.term, request.number, made))
                else:
                    leader.planned(request.number, made, now)

        self.live = LiveSite(parts=Parts(replica=Holding))

    @property
    def table(self):
        return self.live.leader.server_table

    def hold_first(self, wanted):
        """Wait for a plan like this. It, and all that follow, are kept back."""
        self.wanted = lambda made: self.held or wanted(made)
        while not self.held:
            self.live.wait(0.001)
        return self.held[0]

    def hand_over(self, held):
        controller = self.live.cluster.leader()
        controller.core.planned(*held, controller.clock.read())

    def hold_raises(self):
        self.live.take_offer("first", 10, hold_s=600)
        self.live.wait(25)
        self.live.send(api.CancelEvent("first"))
        return self.hold_first(lambda made: len(made.rises.raises.servers) > 10)

    def raised(self):
        return set(np.flatnonzero(self.table.raise_from).tolist())


def test_a_plan_that_is_a_little_late_still_raises():
    site = HeldPlans()
    held = site.hold_raises()
    site.live.wait(FRESH_S / 2)
    assert not site.raised()
    site.hand_over(held)
    assert site.raised()


def test_a_plan_raises_nothing_if_an_event_has_come_since():
    site = HeldPlans()
    held = site.hold_raises()
    site.live.send(api.SubmitEvent(api.EventRequest("second", 10, 30, drop_mw=0.01)))
    site.live.wait(FRESH_S / 2)
    assert "second" in site.live.leader.commitments, "the leader has judged it meanwhile"
    site.hand_over(held)
    assert not site.raised()
    assert len(site.held) == 2, "and it asks at once for a plan that has the event"


def test_an_old_plan_raises_nothing():
    site = HeldPlans()
    held = site.hold_raises()
    site.live.wait(2 * FRESH_S)
    site.hand_over(held)
    assert not site.raised()


def test_a_server_that_was_lowered_since_is_not_raised():
    site = HeldPlans()
    *_, made = held = site.hold_raises()
    first, now = made.rises.raises.servers[:1], site.live.cluster.leader().clock.read()
    site.table.order(first, site.table.cap_w[first], np.zeros(1, bool), now)
    site.hand_over(held)
    assert site.raised() and int(first[0]) not in site.raised()


def hold_falls(site):
    site.live.send(api.SubmitEvent(api.EventRequest("e", 10, 30, drop_mw=0.02)))
    return site.hold_first(lambda made: len(made.falls.servers))


def test_an_old_plan_still_lowers():
    site = HeldPlans()
    *_, made = held = hold_falls(site)
    site.live.wait(2 * FRESH_S)
    assert (site.table.cap_w[made.falls.servers] > made.falls.cap_w).any()
    site.hand_over(held)
    assert (site.table.cap_w[made.falls.servers] <= made.falls.cap_w).all()


def test_a_plan_that_was_given_up_or_is_of_another_term_is_void():
    site = HeldPlans()
    lost = hold_falls(site)
    site.live.wait(LOST_S + 0.3)
    [_, (term, number, made)], orders = site.held, site.table.table_number
    site.hand_over(lost)
    site.hand_over((term - 1, number, made))
    assert site.table.table_number == orders
    site.hand_over((term, number, made))
    assert site.table.table_number > orders


def test_with_no_plans_requests_are_answered_and_leases_lapse_under_an_event():
    site = HeldPlans()
    site.live.event("e", 10, notice_s=2, drop_mw=0.02)
    site.hold_first(lambda made: True)
    site.live.wait(8)
    assert site.live.status().lapses >= 20
