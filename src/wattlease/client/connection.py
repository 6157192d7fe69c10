"""One HTTPS connection, on h11. aiohttp would take half of a command's time just to load."""

import asyncio
import ssl
from collections.abc import Iterable
from typing import Self

import h11

from wattlease.model import addresses

READ_BYTES = 1 << 20


class HttpConnection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._http = h11.Connection(h11.CLIENT)
        self._loop = asyncio.get_running_loop()
        self._used_at = self._loop.time()

    @classmethod
    async def open(cls, address: str, tls: ssl.SSLContext, server_name: str | None) -> Self:
        host, port = addresses.split(address)
        streams = await asyncio.open_connection(
            host, port, ssl=tls, server_hostname=server_name, limit=READ_BYTES
        )
        return cls(*streams)

    def is_reusable(self, most_idle_s: float) -> bool:
        ended = self._reader.at_eof() or self._writer.is_closing()
        fresh = self._loop.time() - self._used_at < most_idle_s
        return fresh and not ended and self._http.our_state is h11.IDLE

    def close(self) -> None:
        """Without TLS's farewell, which a frozen controller would never answer."""
        self._writer.transport.abort()

    async def exchange(
        self, method: str, target: str, headers: Iterable[tuple[str, str]], body: bytes
    ) -> tuple[h11.Response, bytes]:
        """Raises `OSError` or `h11.ProtocolError`, and must then be closed."""
        sized = [*headers, ("Content-Length", str(len(body)))]
        request = h11.Request(method=method, target=target, headers=sized)
        events = request, h11.Data(body), h11.EndOfMessage()
        self._writer.write(b"".join(self._http.send(event) or b"" for event in events))
        while not isinstance(response := await self._next_event(), h11.Response):
            pass
        parts = []
        while isinstance(event := await self._next_event(), h11.Data):
            parts.append(event.data)
        if self._http.their_state is h11.DONE:
            self._http.start_next_cycle()
        self._used_at = self._loop.time()
        return response, b"".join(parts)

    async def _next_event(self) -> object:
        while (event := self._http.next_event()) is h11.NEED_DATA:
            data = await self._reader.read(READ_BYTES)
            if not data and self._http.their_state is h11.SEND_RESPONSE:
                raise ConnectionError("it was closed before any answer")
            self._http.receive_data(data)
        return event
