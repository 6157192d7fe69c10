"""A fleet controller's requests to a site, over a long link that can be cut."""

import asyncio
from collections import Counter
from collections.abc import Mapping

from wattlease.client.link import HttpAnswer, HttpLink, Message, NotConnectedError, Trust
from wattlease_lab.faults.network import RETRANSMIT_S, Gate

HANDSHAKE_CROSSINGS = 4
"""A new connection first takes one round trip for TCP, and one for TLS."""


class LongLink(HttpLink):
    """While it is cut, a request or an answer waits, as on TCP, until its sender gives up."""

    def __init__(
        self, gate: Gate, node: str, round_trips_s: Mapping[str, float], site: str, profile: Trust
    ) -> None:
        super().__init__(profile)
        self._gate, self._ends = gate, (node, site)
        self._one_way_s = round_trips_s.get(site, 0.0) / 2
        self._idle_connections: Counter[str] = Counter()

    async def send(self, address: str, message: Message) -> HttpAnswer:
        if self._idle_connections[address]:
            self._idle_connections[address] -= 1
        else:
            await self._cross(HANDSHAKE_CROSSINGS)
        await self._cross()
        answer = await super().send(address, message)
        await self._cross()
        if isinstance(answer.outcome, NotConnectedError):
            self._idle_connections[address] = 0
        else:
            self._idle_connections[address] += 1
        return answer

    async def _cross(self, times: int = 1) -> None:
        while not self._gate.receive(*self._ends):
            await asyncio.sleep(RETRANSMIT_S)
        await asyncio.sleep(times * self._one_way_s)
