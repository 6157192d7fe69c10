"""Serves a simulated device's registers over Modbus TCP."""

import asyncio
import struct
from functools import partial
from typing import cast

from wattlease.model.addresses import split
from wattlease.system import clock
from wattlease_lab.plant.registers import REGISTER_BYTES, ModbusError, Refusal, Registers

_HEAD = struct.Struct(">4sH")
"""A frame's transaction and protocol ids, and how many bytes follow: its unit and its message."""
_SPAN = struct.Struct(">HH")
"""A first register, and how many."""
_READ_HOLDING, _READ_INPUT, _WRITE_ONE, _WRITE_MANY = 3, 4, 6, 16
_REFUSED = 0x80
_MOST_READ = 125


async def serve(device: Registers, address: str) -> asyncio.Server:
    loop = asyncio.get_running_loop()
    return await loop.create_server(partial(_Connection, device), *split(address))


class _Connection(asyncio.Protocol):
    """It answers as any unit. A device that is silent loses the requests that it gets."""

    def __init__(self, device: Registers) -> None:
        self._device, self._pending = device, b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._pending += data
        while len(self._pending) >= _HEAD.size:
            ids, size = _HEAD.unpack_from(self._pending)
            if len(self._pending) < (end := _HEAD.size + size):
                return
            request, self._pending = self._pending[_HEAD.size : end], self._pending[end:]
            if self._device.answers and size >= 2:
                answer = request[:1] + self._answer(request[1], request[2:])
                self._transport.write(_HEAD.pack(ids, len(answer)) + answer)

    def _answer(self, function: int, body: bytes) -> bytes:
        try:
            return bytes([function]) + self._obey(function, body)
        except ModbusError as error:
            return bytes([function | _REFUSED, error.code])

    def _obey(self, function: int, body: bytes) -> bytes:
        if function not in (_READ_HOLDING, _READ_INPUT, _WRITE_ONE, _WRITE_MANY):
            raise ModbusError(Refusal.FUNCTION)
        if len(body) < _SPAN.size:
            raise ModbusError(Refusal.VALUE)
        (first, count), now = _SPAN.unpack_from(body), clock.now()
        if function in (_READ_HOLDING, _READ_INPUT):
            if not 1 <= count <= _MOST_READ:
                raise ModbusError(Refusal.VALUE)
            return bytes([count * REGISTER_BYTES]) + self._device.read(first, count, now)
        count, data = (1, body[2:]) if function == _WRITE_ONE else (count, body[_SPAN.size + 1 :])
        if not data or len(data) != count * REGISTER_BYTES:
            raise ModbusError(Refusal.VALUE)
        self._device.write(first, data, now)
        return body[: _SPAN.size]
