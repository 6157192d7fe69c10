"""The failover rules, against scripted controllers, on a clock that jumps instead of waiting."""

import asyncio
import selectors

import pytest

from wattlease.api.errors import ApiError
from wattlease.client.failover import BACK_OFF_S, HEDGE_S, RETRY_S, SHUN_S, URGENT_HEDGE_S, Failover
from wattlease.client.link import HttpAnswer, Message

MESSAGE = Message("POST", "/v1/events")
NO_LEADER = ApiError("unavailable", "no leader")
FOREVER = 1e6


class JumpingSelector(selectors.DefaultSelector):
    now = 0.0

    def select(self, timeout=None):
        self.now += timeout and timeout + 1e-9
        return super().select(0)


class JumpingLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        self.clock = JumpingSelector()
        super().__init__(self.clock)

    def time(self):
        return self.clock.now


def now():
    return asyncio.get_running_loop().time()


def play(script, calls):
    """`script(address, message)` gives a delay and an outcome. Returns who was sent what, when."""
    sent = []

    async def send(address, message):
        sent.append((round(now(), 3), address, message))
        delay_s, outcome = script(address, message)
        await asyncio.sleep(delay_s)
        return HttpAnswer(outcome, "a")

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        runner.run(calls(Failover("abc", send)))
    return [(at, address) for at, address, message in sent if message == MESSAGE]


async def race(failover, urgent=True):
    return await failover.race(MESSAGE, now() + 10, urgent=urgent)


def frozen_a(address, _):
    return (FOREVER if address == "a" else 0), b"ok"


def test_a_healthy_controller_is_the_only_one_asked():
    assert play(lambda *_: (0.09, b"ok"), race) == [(0, "a")]


def test_a_frozen_leader_costs_one_hedge_and_is_then_shunned_for_a_while():
    async def calls(failover):
        await race(failover)
        await race(failover)
        await asyncio.sleep(SHUN_S)
        await race(failover)

    sent = play(frozen_a, calls)
    assert sent[:4] == [(0, "a"), (0.1, "b"), (0.1, "b"), (0.1 + SHUN_S, "a")]


def test_an_election_is_noticed_within_one_retry():
    sent = play(lambda *_: (0, b"ok" if now() >= 0.41 else NO_LEADER), race)
    assert sent[:3] == [(0, "a"), (0, "b"), (0, "c")]
    assert 0.41 <= sent[-1][0] <= 0.41 + RETRY_S


def test_an_election_is_noticed_as_fast_while_the_old_leader_is_frozen():
    def script(address, _):
        return (FOREVER if address == "a" else 0), b"ok" if now() >= 0.41 else NO_LEADER

    assert 0.41 <= play(script, race)[-1][0] <= 0.41 + RETRY_S


def test_a_try_that_was_forwarded_to_a_dead_leader_is_not_waited_for():
    sent = play(lambda *_: (0 if now() >= 0.27 else FOREVER, b"ok"), race)
    assert sent[-1] == (round(3 * URGENT_HEDGE_S, 3), "a")


def test_a_busy_controller_is_not_hedged_but_for_an_event():
    def crowd(urgent):
        async def one(failover, delay_s):
            await asyncio.sleep(delay_s)
            await race(failover, urgent)

        async def calls(failover):
            await asyncio.gather(*(one(failover, n / 10) for n in range(30)))

        sent = play(lambda *_: (min(now() / 4, 0.5), b"ok"), calls)
        return len(sent)

    assert crowd(urgent=False) == 30
    assert crowd(urgent=True) > 30


def test_a_decided_error_is_not_tried_elsewhere():
    async def calls(failover):
        with pytest.raises(ApiError, match="taken"):
            await race(failover)

    assert play(lambda *_: (0, ApiError("conflict", "taken")), calls) == [(0, "a")]


def test_a_rate_limit_is_waited_out():
    sent = play(lambda *_: (0, b"ok" if now() else ApiError("rate_limited", "slow")), race)
    assert len(sent) == 2
    assert sent[1][0] >= BACK_OFF_S


def test_an_order_that_could_do_harm_late_is_not_left_with_a_frozen_controller():
    sent = play(frozen_a, lambda failover: failover.in_turn(MESSAGE, 10, repeat=True))
    assert sent == [(HEDGE_S, "b")]


@pytest.mark.parametrize("code", ["unauthorized", "rate_limited"])
@pytest.mark.parametrize("one_at_a_time", [False, True])
def test_a_change_stays_undecided_when_only_a_later_copy_is_turned_away(code, one_at_a_time):
    change, errors = MESSAGE._replace(call="id"), iter([ApiError("unavailable", "lost")])

    async def send(address, message):
        probe = message.target == "/readiness"
        return HttpAnswer(b"ok" if probe else next(errors, ApiError(code, "no")), None)

    async def story():
        failover, until = Failover(["a"], send), now() + 2
        if one_at_a_time:
            return await failover.in_turn(change, until, repeat=True)
        return await failover.race(change, until, urgent=False)

    with pytest.raises(ApiError) as raised:
        asyncio.run(story())
    assert raised.value.undecided
