import asyncio

from wattlease.api.errors import ApiError
from wattlease.api.gateway import Gateway
from wattlease.api.limits import LIMITS
from wattlease.model.api import Caller, GetStatus, Problem


class SlowController:
    confirmed_tokens = None

    def __init__(self):
        self.status = b"old"
        self.reads = 0
        self.may_answer = asyncio.Event()

    async def request(self, request, actor, role, token, call):
        if token == "revoked":
            return Problem("unauthorized", "no")
        self.reads += 1
        seen = self.status
        await self.may_answer.wait()
        return seen


def test_a_status_read_is_shared_only_with_those_who_asked_before_it_began():
    async def story():
        controller = SlowController()
        gateway = Gateway(controller, LIMITS, lambda: 0.0)

        def read():
            return asyncio.create_task(gateway.forward(GetStatus(), Caller("r", "read", "good")))

        impatient, *early = (read() for _ in range(3))
        while not controller.reads:
            await asyncio.sleep(0)
        impatient.cancel()
        controller.status = b"new"
        late = read()
        controller.may_answer.set()
        return await asyncio.gather(*early, late), controller.reads

    assert asyncio.run(story()) == ([b"old", b"old", b"new"], 2)


def test_a_status_read_is_not_shared_between_tokens():
    async def story():
        controller = SlowController()
        controller.may_answer.set()
        gateway = Gateway(controller, LIMITS, lambda: 0.0)
        callers = (Caller("r", "read", token) for token in ("good", "revoked"))
        reads = (gateway.forward(GetStatus(), caller) for caller in callers)
        return await asyncio.gather(*reads, return_exceptions=True)

    assert [type(outcome) for outcome in asyncio.run(story())] == [bytes, ApiError]
