import asyncio

from wattlease.api.gateway import Gateway
from wattlease.api.limits import LIMITS
from wattlease.model.api import GetStatus
from wattlease.security.tokens import Identity


class SlowController:
    def __init__(self):
        self.status = b"old"
        self.reads = 0
        self.may_answer = asyncio.Event()

    async def request(self, request, actor, role):
        self.reads += 1
        seen = self.status
        await self.may_answer.wait()
        return seen


def test_a_status_read_is_shared_only_with_those_who_asked_before_it_began():
    async def story():
        controller = SlowController()
        gateway = Gateway(controller, LIMITS, lambda: 0.0)

        def read():
            return asyncio.create_task(gateway.forward(GetStatus(), Identity("r", "read")))

        impatient, *early = (read() for _ in range(3))
        while not controller.reads:
            await asyncio.sleep(0)
        impatient.cancel()
        controller.status = b"new"
        late = read()
        controller.may_answer.set()
        return await asyncio.gather(*early, late), controller.reads

    assert asyncio.run(story()) == ([b"old", b"old", b"new"], 2)
