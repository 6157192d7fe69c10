"""The delay and the cuts that a drill puts between a fleet's controller and a site."""

import asyncio
from types import SimpleNamespace

from wattlease.client.link import HttpAnswer, HttpLink, Message
from wattlease_lab.faults.long_links import LongLink

ROUND_TRIP_S = 0.04
NO_TRUST = SimpleNamespace(server_name=None, secret=str, tls=lambda: None)


class NearSite(HttpLink):
    heard = 0

    async def send(self, address, message):
        self.heard += 1
        return HttpAnswer(b"{}", None)


class FarSite(LongLink, NearSite):
    def __init__(self):
        self.cut = False
        gate = SimpleNamespace(receive=lambda *_: not self.cut)
        super().__init__(gate, "fleet-0", {"site-0": ROUND_TRIP_S}, "site-0", NO_TRUST)

    async def round_trips(self):
        loop = asyncio.get_running_loop()
        began = loop.time()
        await self.send("site:1", Message("GET", "/"))
        return (loop.time() - began) / ROUND_TRIP_S


def test_a_request_takes_a_round_trip_and_a_new_connection_two_more():
    link = FarSite()
    assert asyncio.run(link.round_trips()) > 2.99
    assert asyncio.run(link.round_trips()) > 0.99


def test_a_request_waits_while_the_link_is_cut_and_then_arrives_late():
    async def scene():
        link = FarSite()
        link.cut = True
        sending = asyncio.create_task(link.round_trips())
        await asyncio.sleep(5 * ROUND_TRIP_S)
        while_cut, link.cut = link.heard, False
        await sending
        return while_cut, link.heard

    assert asyncio.run(scene()) == (0, 1)
