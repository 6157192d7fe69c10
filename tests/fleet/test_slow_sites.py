"""A very large site is slow to answer, and the fleet must not add to its load."""

import asyncio

import pytest

from tests.fleet.live import SERVERS, LiveFleet
from wattlease.api.errors import ApiError
from wattlease.client.link import HttpAnswer
from wattlease.control.shares.outlook import HINTS_STAND_S_A_SERVER, Outlooks
from wattlease.daemons.site_clients import SiteClients
from wattlease.model import api
from wattlease.model.shares import HOLD_PREFIX
from wattlease_lab.backends.simulated.network import NetworkConditions


def hold_back_answers(fleet, for_s):
    late = NetworkConditions(
        node="site-0",
        receivers=frozenset(each.name for each in fleet.fleet.controllers),
        held_until=fleet.world.now + for_s,
    )
    fleet.fleet.network.conditions.append(late)


@pytest.mark.parametrize(("slow_s", "result"), [(4.0, "accepted"), (9.0, "refused")])
def test_a_site_that_the_event_needs_gets_half_the_deadline_to_answer(slow_s, result):
    fleet = LiveFleet(weights=(1, 1))
    hold_back_answers(fleet, slow_s)
    asked_s = fleet.world.t_s
    assert fleet.event(drop_mw=0.06).result == result
    assert fleet.world.t_s - asked_s < 5.5


@pytest.mark.parametrize(("slow_s", "holds"), [(0.0, 2), (1.0, 1)])
def test_a_second_split_spares_a_site_that_was_slow_with_the_first(slow_s, holds):
    fleet = LiveFleet(weights=(1, 1, 1, 1), sizes=(20, 1, 20, 20))
    hold_back_answers(fleet, slow_s)
    fleet.cut(1)
    answer = fleet.accepted(drop_mw=0.08)
    events = fleet.sites[0].leader().core.state.events
    assert sum(name.startswith(HOLD_PREFIX) for name in events) == holds
    assert sum(limit_mw or 7400e-6 for limit_mw in fleet.limits_mw()) <= answer.target_mw


def test_a_slow_refusal_offers_nothing_of_the_load_that_has_ended_meanwhile():
    fleet = LiveFleet()
    fleet.ask(api.CancelJob(fleet.sites[0].genesis.running[0].id), site=0)
    fleet.cut(2)
    refusal = fleet.event("no", drop_mw=0.13)
    assert refusal.result == "refused"
    fleet.accepted(drop_mw=refusal.feasible_mw)


def test_a_burst_of_polls_renews_a_sites_hints_only_once():
    fleet = LiveFleet(weights=(1,))
    status, controller, made_at = fleet.ask(api.GetStatus(), site=0), fleet.sites[0].leader(), []
    outlooks = Outlooks(controller.core.leader, lambda now: made_at.append(now) or status)
    first, stand_s = controller.clock.read(), HINTS_STAND_S_A_SERVER * SERVERS
    for now in (first, first, first + 0.9 * stand_s, first + 1.1 * stand_s):
        outlook = outlooks.outlook(api.GetOutlook("test", "site-0"), (0, 0), now)
    assert (made_at, len(outlook.terms.floors)) == ([first, now], 2)


class HeldLink:
    """A site that answers no share until it is told to."""

    def __init__(self):
        self.free = asyncio.Event()

    async def send(self, address, message):
        await self.free.wait()
        return HttpAnswer(b"{}", None)

    async def close(self):
        pass


def test_a_share_is_sent_again_only_once_its_last_call_has_ended():
    asyncio.run(repeat_a_share())


async def repeat_a_share():
    link, answered = HeldLink(), asyncio.Queue()
    clients = SiteClients(lambda *_: link, lambda number, _: answered.put_nowait(number))
    clients.follow({"a": api.JoinSite(name="a", controllers=("a:1",), token="t", authority="")})
    share, newer = (api.SetShare("f", "a", "e", (0, 1, number), ()) for number in (1, 2))
    for number, request in enumerate([share, share, newer]):
        clients.ask(number, request, urgent=True)
    link.free.set()
    assert {await answered.get(), await answered.get()} == {0, 2}
    clients.ask(3, share, urgent=True)
    assert await answered.get() == 3
    clients.follow({})


@pytest.mark.parametrize(
    ("code", "meaning"),
    [("unauthorized", "unauthorized"), ("conflict", "conflict"), ("over_limit", "invalid")],
)
def test_the_fleet_hears_over_a_real_link_that_a_site_has_shut_it_out(code, meaning):
    class RefusingLink(HeldLink):
        async def send(self, address, message):
            return HttpAnswer(ApiError(code, "no"), None)

    async def poll():
        answers = asyncio.Queue()
        clients = SiteClients(lambda *_: RefusingLink(), lambda _, it: answers.put_nowait(it))
        clients.follow({"a": api.JoinSite(name="a", controllers=("a:1",), token="t", authority="")})
        clients.ask(0, api.GetOutlook("f", "a"), urgent=False)
        answer = await answers.get()
        clients.follow({})
        return answer

    assert asyncio.run(poll()).code == meaning
