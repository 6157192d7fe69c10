"""What a simulated Modbus device shows of itself."""

import struct
from enum import IntEnum
from typing import Protocol

REGISTER_BYTES = 2


class Refusal(IntEnum):
    """Modbus's exception codes."""

    FUNCTION = 1
    ADDRESS = 2
    VALUE = 3
    FAILURE = 4


class ModbusError(Exception):
    def __init__(self, code: Refusal) -> None:
        super().__init__(code.name)
        self.code = code


class Registers(Protocol):
    """Reads and writes raise `ModbusError`. Times are on the clock of whoever runs the device."""

    @property
    def answers(self) -> bool: ...

    def read(self, first: int, count: int, now: float) -> bytes: ...

    def write(self, first: int, data: bytes, now: float) -> None: ...


def part_of(image: bytes, first: int, count: int) -> bytes:
    if first < 0 or (first + count) * REGISTER_BYTES > len(image):
        raise ModbusError(Refusal.ADDRESS)
    return image[first * REGISTER_BYTES : (first + count) * REGISTER_BYTES]


def floats(*values: float) -> bytes:
    """Each as a float32 in two registers, the high word first."""
    return struct.pack(f">{len(values)}f", *values)
