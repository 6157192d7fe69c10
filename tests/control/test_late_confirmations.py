"""A one-second offer stands while orders are obeyed in time, and is refused if they are not."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.scenario.schema import JobGroup


def test_a_one_second_offer_is_refused_while_every_relay_is_short_of_cpu_and_taken_afterwards():
    live = LiveSite(8)
    offer_mw = live.event("?", 1, drop_mw=99).feasible_mw
    assert offer_mw > 0
    for relay in live.cluster.relays:
        relay.compute(1.0)
    refused = live.event("e", 1, drop_mw=offer_mw)
    assert (refused.result, refused.feasible_mw) == ("refused", 0)
    assert refused.reason == "too few servers confirmed their orders in time"
    live.wait(30)
    assert live.ask(api.GetEvent("e")).verdict == "none"
    assert live.status().work_share > 0.99
    live.assert_kept(live.take_offer("again", 1))


def throttled_site_with_its_budget_spent():
    jobs = (
        JobGroup("work", 48, pause="default", least_run=0.1),
        JobGroup("work", 12, pausable=False),
    )
    live = LiveSite(60, jobs=jobs)
    live.wait(12)
    live.cluster.network.cut.update(server.name for server in live.cluster.servers[:3])
    return live


def assert_truly_kept(live, event):
    live.wait(12)
    power_mw = live.window_mw(event.due, event.end)
    assert power_mw.max() <= 1.03 * event.target_mw and power_mw.mean() <= event.target_mw
    assert live.ask(api.GetEvent(event.id)).verdict in ("kept", "unknown")


def hold_messages(live, senders, receivers, for_s):
    names = frozenset(process.name for process in getattr(live.cluster, receivers))
    live.cluster.network.conditions += [
        NetworkConditions(node=process.name, receivers=names, held_until=live.world.now + for_s)
        for process in getattr(live.cluster, senders)
    ]


@pytest.mark.parametrize(
    ("senders", "receivers"), [("servers", "relays"), ("relays", "controllers")]
)
def test_an_order_that_was_obeyed_at_once_counts_so_however_late_its_report_is(senders, receivers):
    live = throttled_site_with_its_budget_spent()
    hold_messages(live, senders, receivers, 0.9)
    assert_truly_kept(live, live.take_offer("e", 1, hold_s=5))


@pytest.mark.parametrize("late_s", [0.5, 0.64])
def test_the_first_orders_are_enough_though_they_take_all_the_time_that_the_offer_allows(late_s):
    live = throttled_site_with_its_budget_spent()
    servers = frozenset(server.name for server in live.cluster.servers)
    live.cluster.network.conditions.append(NetworkConditions(receivers=servers, distance_s=late_s))
    event = live.take_offer("e", 1, hold_s=5)
    live.cluster.network.conditions.clear()
    assert_truly_kept(live, event)


def test_an_order_that_arrives_too_late_for_power_to_fall_is_not_counted():
    live = throttled_site_with_its_budget_spent()
    offer_mw = live.event("?", 1, drop_mw=99).feasible_mw
    hold_messages(live, "relays", "servers", 0.88)
    assert live.event("e", 1, drop_mw=offer_mw).result == "refused"


def test_the_leader_takes_no_whole_look_for_answers_that_cannot_yet_be_enough():
    """On shared cores those looks slow the relays that the answers have to come through."""
    live = throttled_site_with_its_budget_spent()
    offer_mw = live.event("?", 1, drop_mw=99).feasible_mw
    servers = frozenset(server.name for server in live.cluster.servers)
    live.cluster.network.conditions.append(NetworkConditions(receivers=servers, delay_s=0.6))
    live.send(api.SubmitEvent(api.EventRequest("e", 1, 5, drop_mw=offer_mw)))
    looks, events = set(), live.leader.ledger.state.events
    while "e" not in events:
        live.wait(0.005)
        looks.add(live.leader.latest.now)
    assert events["e"].target_w is not None
    assert len(looks) <= 16


def test_an_offer_is_confirmed_by_what_its_orders_will_give_at_its_deadline():
    """Throttled servers draw more until their caps have settled, long before a 10 s deadline."""
    jobs = (
        JobGroup("work", 1, nodes=4, pause="default"),
        JobGroup("work", 5, pause="default"),
        JobGroup("work", 2, pausable=False),
    )
    live = LiveSite(11, jobs=jobs)
    live.wait(12)
    asked_s = live.world.t_s
    event = live.take_offer("e", 10, hold_s=5)
    assert live.world.t_s - asked_s < 0.2
    live.wait(10)
    assert_truly_kept(live, event)


def test_a_floor_does_not_rise_between_a_jobs_stop_and_the_entry_that_frees_its_servers():
    """Such a server has a job in the ledger and none running, like one that is about to restore."""
    live = LiveSite(8)
    floors_w = [live.agenda().floor_cache.floor(-1, True, 10).power_w]
    live.send(api.CancelJob(live.cluster.genesis.running[0].id))
    while live.snapshot().has_job.all():
        floors_w.append(live.agenda().floor_cache.floor(-1, True, 10).power_w)
        live.wait(0.002)
    assert max(floors_w) < 1.003 * floors_w[0]
