"""A very large site's new leader keeps the leases alive until its first plan, but not for ever."""

import pytest

from tests.control.live import LiveSite
from wattlease.control.leader import Leader
from wattlease.control.replica import Replica
from wattlease_lab.backends.simulated.parts import Parts

pytestmark = pytest.mark.slow

TAKEOVER_S = 7.2


def site_in_an_event(takeover_s):
    """And a function that keeps every new leader from beginning its rounds for so long."""
    ready_s = [-1.0]

    class Slow(Leader):
        def succeed(self, last_round_at):
            self.takeover_s = takeover_s
            super().succeed(last_round_at)

        def _call_roll(self, now):
            if ready_s[0] < 0 or live.world.t_s > ready_s[0]:
                super()._call_roll(now)

    def hold_up(seconds):
        ready_s[0] = live.world.t_s + seconds

    live = LiveSite(8, parts=Parts(replica=type("SlowReplica", (Replica,), {"leader_type": Slow})))
    assert live.event("e", 10, hold_s=60, drop_mw=0.002).result == "accepted"
    live.wait(3)
    return live, hold_up


def lose_leader(live, then_s):
    (old := live.cluster.leader()).kill()
    live.wait(1)
    old.revive()
    live.wait(then_s - 1)


def lapsed(live):
    return int((live.leader.server_table.readings["lapses"] > 0).sum())


@pytest.mark.parametrize(("takeover_s", "servers"), [(0.0, 8), (TAKEOVER_S, 0)])
def test_no_lease_lapses_while_a_new_leader_takes_longer_than_one_lasts(takeover_s, servers):
    live, hold_up = site_in_an_event(takeover_s)
    hold_up(6)
    lose_leader(live, then_s=10)
    assert lapsed(live) == servers


def test_leaders_that_never_plan_do_not_keep_the_leases_alive_between_them():
    live, hold_up = site_in_an_event(TAKEOVER_S)
    hold_up(60)
    for _ in range(4):
        lose_leader(live, then_s=3.5)
    assert lapsed(live) == 8
