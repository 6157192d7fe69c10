"""How a machine learns that a request was accepted, for the faults that wait for that.

The clients send each machine a datagram as soon as they have the answer. A partition may lose it,
so the machine also keeps asking the API. Asking alone would be too slow: just after an acceptance,
a very large site's leader can take seconds to answer a read.
"""

import asyncio
import socket
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import closing, suppress

from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.model.views import EventView, ReserveView
from wattlease.security.profile import Profile
from wattlease_lab.backends.multihost.layout import Machine
from wattlease_lab.checks.findings import offer_id
from wattlease_lab.scenario.schema import ScenarioEvent, ScenarioReserve

POLL_S = 0.05
BUSY_S = 5.0
"""How long one read may take."""

Asked = ScenarioEvent | ScenarioReserve
Awaited = Mapping[str, tuple[Asked, Profile]]
"""By id: what a fault may wait for the acceptance of, and whom to ask about it."""


def announce(accepted_id: str, machines: Iterable[Machine]) -> None:
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as sender:
        for machine in machines:
            with suppress(OSError):
                sender.sendto(accepted_id.encode(), (machine.host, machine.news_port))


class AcceptanceWatch(asyncio.DatagramProtocol):
    def __init__(self, machine: Machine, awaited: Awaited) -> None:
        self._machine, self.awaited = machine, awaited
        self._accepted: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)
        self._named = {x.encode(): name for name in awaited for x in (name, offer_id(name))}

    async def listen(self) -> None:
        """Until it is cancelled. If something else has the port, only the API is asked."""
        loop, address = asyncio.get_running_loop(), (self._machine.host, self._machine.news_port)
        with suppress(OSError):
            opening = loop.create_datagram_endpoint(lambda: self, address, family=socket.AF_INET)
            with closing((await opening)[0]):
                await asyncio.Event().wait()

    def datagram_received(self, data: bytes, addr: object) -> None:
        if data in self._named:
            self._accepted[self._named[data]].set()

    async def until_accepted(self, name: str) -> None:
        """Never returns if the request, and its offer, are refused."""
        async with asyncio.TaskGroup() as group:
            asking = group.create_task(self._ask(*self.awaited[name]))
            await self._accepted[name].wait()
            asking.cancel()

    async def _ask(self, asked: Asked, profile: Profile) -> None:
        async with AsyncClient(profile, timeout_s=BUSY_S) as client:
            read = client.event if isinstance(asked, ScenarioEvent) else client.reserve
            for name in (asked.id, *([offer_id(asked.id)] if asked.take_offer else [])):
                if await _result(read, name) == "accepted":
                    self._accepted[asked.id].set()
                    return


async def _result(read: Callable[[str], Awaitable[EventView | ReserveView]], name: str) -> str:
    while True:
        with suppress(ApiError):
            return (await read(name)).result
        await asyncio.sleep(POLL_S)
