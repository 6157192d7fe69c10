"""Clients' connections: how fast they are opened, and how many are kept."""

import asyncio
import socket
import ssl
from collections import Counter
from collections.abc import Coroutine
from contextlib import ExitStack, suppress

from aiohttp import web

from wattlease.api.limits import (
    MAX_CONNECTIONS,
    PER_TURN,
    STRANGER_S,
    SURE_CONNECTIONS,
    TurnLimiter,
)
from wattlease.model import addresses

BACKLOG = 1024
NO_DESCRIPTOR_S = 0.1
ACCEPTS_A_TURN = 64
"""The kernel's queue is first come, first served, so it must be emptied faster than it fills."""


class Connections:
    """asyncio's own server would do every TLS handshake that is ready in one turn of the loop."""

    def __init__(self) -> None:
        self._server: web.Server | None = None
        self._tokens: dict[web.RequestHandler, str] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._sockets = ExitStack()
        self._handshakes = TurnLimiter()
        self._waiting = Counter[str]()
        self._lines: dict[str, asyncio.Semaphore] = {}
        """By address. Only a few of each stand in the line for handshakes, so none can fill it."""

    async def listen(self, server: web.Server, address: str, tls: ssl.SSLContext) -> None:
        self._server, loop = server, asyncio.get_running_loop()
        found = await loop.getaddrinfo(*addresses.split(address), type=socket.SOCK_STREAM)
        for family, at in {(each[0], each[4]) for each in found}:
            listener = socket.create_server(at, family=family, backlog=BACKLOG)
            self._sockets.enter_context(listener).setblocking(False)
            self._start(self._accept(listener, server, tls))
        self._start(self._close_strangers())

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._sockets.close()

    def claim(self, connection: web.RequestHandler, token: str) -> None:
        """Keep a connection that has shown this token, if there is room."""
        if connection in self._tokens:
            return
        live = self._live()
        crowded = len(live) > MAX_CONNECTIONS
        if not crowded or sum(self._tokens.get(it) == token for it in live) < SURE_CONNECTIONS:
            self._tokens[connection] = token

    def is_kept(self, connection: web.RequestHandler) -> bool:
        return connection in self._tokens

    def _live(self) -> list[web.RequestHandler]:
        return self._server.connections if self._server else []

    def _start(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _accept(
        self, listener: socket.socket, server: web.Server, tls: ssl.SSLContext
    ) -> None:
        while True:
            await _until_readable(listener)
            try:
                for _ in range(ACCEPTS_A_TURN):
                    client, (host, *_) = listener.accept()
                    self._start(self._greet(client, host, server, tls))
            except BlockingIOError:
                continue
            except OSError:
                await asyncio.sleep(NO_DESCRIPTOR_S)

    async def _greet(
        self, client: socket.socket, host: str, server: web.Server, tls: ssl.SSLContext
    ) -> None:
        with suppress(OSError), ExitStack() as unless_handed_over:
            unless_handed_over.enter_context(client).setblocking(False)
            await self._wait_for_turn(client, host)
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            unless_handed_over.pop_all()
            await asyncio.get_running_loop().connect_accepted_socket(
                server, client, ssl=tls, ssl_handshake_timeout=STRANGER_S
            )

    async def _wait_for_turn(self, client: socket.socket, host: str) -> None:
        if self._waiting[host] >= MAX_CONNECTIONS:
            raise ConnectionRefusedError(f"{host} has too many connections waiting")
        self._waiting[host] += 1
        line = self._lines.setdefault(host, asyncio.Semaphore(PER_TURN))
        try:
            async with asyncio.timeout(STRANGER_S):
                await _until_readable(client)
                async with line:
                    await self._handshakes.enter()
        finally:
            self._waiting[host] -= 1
            if not self._waiting[host]:
                del self._waiting[host], self._lines[host]

    async def _close_strangers(self) -> None:
        """Idle connections without a token would otherwise use up the controller's descriptors."""
        strangers: set[web.RequestHandler] = set()
        while True:
            await asyncio.sleep(STRANGER_S)
            live = set(self._live())
            self._tokens = {it: token for it, token in self._tokens.items() if it in live}
            before, strangers = strangers, live - self._tokens.keys()
            for connection in before & strangers:
                connection.force_close()


async def _until_readable(stream: socket.socket) -> None:
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(stream.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(stream.fileno())
