"""A flood of new connections from one address keeps no other address waiting."""

import asyncio
import socket
import ssl
import time
from contextlib import ExitStack, suppress

import trustme
from aiohttp import web

from tests.ports import free_port
from wattlease.api.connections import Connections

FLOOD = 120


class WorkingTimeLoop(asyncio.SelectorEventLoop):
    """Its clock stands still while it has no core, so a starved test drops no one as a stranger."""

    def time(self):
        return time.thread_time()


def hello(name):
    outgoing, context = ssl.MemoryBIO(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname=name).do_handshake()
    return outgoing.read()


def greeted_before_the_grid(flooding):
    """The flood comes from these addresses, and then the grid from 127.0.0.1."""
    tls, greeted = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    trustme.CA().issue_cert("127.0.0.1").configure_cert(tls)
    tls.sni_callback = lambda _, name, __: greeted.append(name)

    async def story(sockets):
        connections, port = Connections(), free_port()
        await connections.listen(web.Server(None), f"127.0.0.1:{port}", tls)
        for name, source in [*(("flood", x) for x in flooding), ("grid", "127.0.0.1")]:
            client = socket.create_connection(("127.0.0.1", port), 60, (source, 0))
            sockets.enter_context(client).sendall(hello(name))
        while len(greeted) <= len(flooding):
            await asyncio.sleep(0)
        await connections.close()

    with ExitStack() as sockets, asyncio.Runner(loop_factory=WorkingTimeLoop) as runner:
        runner.run(asyncio.wait_for(story(sockets), 60))
    return greeted.index("grid")


def test_a_new_client_is_greeted_before_most_of_a_flood_that_came_first():
    assert greeted_before_the_grid(["127.0.0.2"] * FLOOD) < FLOOD / 2
