"""The sum of acknowledged watts stands for the bound, and so must never be under it."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from wattlease.control.bounds.running_sum import RunningSum
from wattlease.control.leader import ROUND_S, Leader
from wattlease.control.replica import Replica
from wattlease.control.scopes import WHOLE_SITE
from wattlease.model import api, leases
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.backends.simulated.parts import PRODUCTION
from wattlease_lab.backends.simulated.sum_oracle import looked_w
from wattlease_lab.backends.simulated.world import ViolationError
from wattlease_lab.scenario.schema import PhysicsSettings

FIRST = np.array([0])
SURE = PhysicsSettings(cap_fail_rate=0, cap_stuck_share=0, throttle_fail_rate=0)


class Paused:
    """Every server has just been told to pause. The test writes the first one's reports."""

    def __init__(self):
        live = LiveSite(4, physics=SURE)
        view = self.view = live.snapshot()
        self.table, self.now = live.leader.server_table, view.now
        self.table.order(np.arange(4), view.floor_w, np.zeros(4, bool), view.now)
        last = live.leader._observer.last_look()
        self.total = RunningSum(last, WHOLE_SITE, view.now + 3, view.now + 0.2)
        self._unanswered_w = self.total.mean_w

    def report(self, after_s=0.01, **fields):
        """Returns how far the sum is now under the one that it began with."""
        self.now += after_s
        for name, value in {"heard": self.now, **fields}.items():
            self.table.readings[name][0] = value
        self.table.obeyed_at[0] = self.now
        self.total.take_news()
        assert self.total.servers_w >= looked_w(self.total, self.now) - 0.1
        return self._unanswered_w - self.total.mean_w

    def obey(self, **fields):
        order = {"sequence": self.table.sequence[0], "cap_w": self.table.cap_w[0]}
        return self.report(**order | {"flags": leases.LEASED} | fields)


def test_a_server_counts_as_it_was_until_it_acknowledges_this_order_and_then_only_once():
    site = Paused()
    assert site.report() == 0
    assert site.obey(sequence=site.table.sequence[0] - 1) <= 0
    whole_w = site.view.top_w[0] - site.view.floor_w[0]
    assert site.obey() == site.obey() == pytest.approx(whole_w, abs=1)


def test_an_order_that_is_obeyed_later_than_its_term_allows_for_gives_nothing():
    assert Paused().obey(after_s=0.25) <= 0


@pytest.mark.parametrize(
    "news",
    [
        {"session": 1},
        {"lapses": 9},
        {"token": 999},
        {"phase": leases.Phase.SAVING},
        {"flags": leases.LEASED | leases.BLIND},
        {"flags": leases.LEASED | leases.RUN},
    ],
    ids=["restart", "lapse", "start", "save", "lost meter", "resume"],
)
def test_a_server_that_has_answered_counts_at_its_peak_after_anything_unforeseen(news):
    site = Paused()
    assert site.obey() > 0
    over_w = site.view.inventory.peak_w[0] - site.view.top_w[0]
    assert site.report(**news) == pytest.approx(-over_w, abs=1)


def test_a_server_that_has_answered_gives_nothing_once_it_is_sent_a_raise():
    site = Paused()
    assert site.obey() > 0
    site.table.order_raise(FIRST, site.view.inventory.peak_w[FIRST], site.now)
    assert site.report() <= 0


def test_answers_that_trickle_in_confirm_an_offer_with_no_look_but_those_of_rounds():
    live = LiveSite(40)
    offer_mw = live.event("?", 1, drop_mw=99).feasible_mw
    servers = frozenset(server.name for server in live.cluster.servers)
    live.cluster.network.conditions.append(NetworkConditions(receivers=servers, delay_s=0.3))
    round_at = live.leader.latest.now
    while live.leader.latest.now == round_at:
        live.wait(0.001)
    live.send(api.SubmitEvent(api.EventRequest("e", 1, 5, drop_mw=offer_mw)))
    looks, events = {live.leader.latest.now}, live.leader.ledger.state.events
    while "e" not in events:
        live.wait(0.001)
        looks.add(live.leader.latest.now)
    assert events["e"].confirmed
    first_round, _request, *later = sorted(looks)
    assert later and (np.diff([first_round, *later]) >= ROUND_S).all()


class HopefulSum(RunningSum):
    @property
    def servers_w(self):
        return 0.97 * super().servers_w


class HopefulLeader(Leader):
    def __init__(self, *given):
        super().__init__(*given)
        self.confirmer.sum_type = HopefulSum


class HopefulReplica(Replica):
    leader_type = HopefulLeader


def test_the_simulator_catches_a_sum_that_confirms_under_the_bound():
    live = LiveSite(8, parts=replace(PRODUCTION, replica=HopefulReplica))
    with pytest.raises(ViolationError, match="confirmed by a sum"):
        live.take_offer("e", 1)


def test_answers_that_come_after_their_servers_count_as_silent_cause_no_flood_of_looks():
    live = LiveSite(60)
    offer_mw = live.event("?", 2, drop_mw=99).feasible_mw
    relays = frozenset(relay.name for relay in live.cluster.relays)
    live.cluster.network.conditions += [
        NetworkConditions(node=x.name, receivers=relays, held_until=live.world.now + 0.6 + n / 200)
        for n, x in enumerate(live.cluster.servers)
    ]
    earlier = live.leader.latest.now
    live.send(api.SubmitEvent(api.EventRequest("e", 2, 5, drop_mw=offer_mw)))
    looks, events = set(), live.leader.ledger.state.events
    while "e" not in events:
        live.wait(0.001)
        looks.add(live.leader.latest.now)
    assert events["e"].confirmed
    looks.discard(earlier)
    assert len(looks) <= (max(looks) - min(looks)) / ROUND_S + 3
