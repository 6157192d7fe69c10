"""Chooses what seals and carries datagrams: the optional native module, or else plain Python."""

import socket
from collections.abc import Sequence
from importlib import import_module
from typing import Protocol, cast

from wattlease.system.addresses import SocketAddress
from wattlease.transport import sealing_in_python
from wattlease.transport.sealing_in_python import LoadedKey, Opened, Outgoing, Senders

NATIVE_MODULE = "wattlease_native"
INTERFACE = 1
"""The module is installed by itself, so one from another release may be left over."""


class Sealing(Protocol):
    """`sealing_in_python` says what each function does."""

    def load_key(self, raw: bytes, /) -> LoadedKey: ...

    def seal(self, key: LoadedKey, header: bytes, body: bytes, /) -> bytes: ...

    def unseal(
        self, datagram: bytes, source: SocketAddress, senders: Senders, formats: bytes, /
    ) -> Opened: ...

    def send(self, outgoing: Sequence[Outgoing], /) -> int: ...

    def receive(
        self, bound: socket.socket, senders: Senders, formats: bytes, most: int, /
    ) -> list[Opened]: ...


def choose(module: str = NATIVE_MODULE) -> tuple[Sealing, str | None]:
    """The faster back end that works here, and why that is not the native one, if it is not."""
    try:
        native = import_module(module)
    except ModuleNotFoundError:
        return sealing_in_python, "wattlease-native is not installed"
    except ImportError as error:
        return sealing_in_python, f"wattlease-native cannot be loaded: {error}"
    if getattr(native, "INTERFACE", None) != INTERFACE:
        return sealing_in_python, "wattlease-native is from another release"
    return cast(Sealing, native), None


BACK_END, WHY_NOT_NATIVE = choose()
