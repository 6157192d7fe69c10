"""An all-reduce with no timeout, for ranks that wait.

A program's own collectives give up after a while, and a pause has no bound. So waiting ranks talk
over plain TCP instead: each sends its numbers to rank 0, which answers with the greatest of each.
"""

import ipaddress
import os
import resource
import selectors
import socket
import struct
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from wattlease.job.mailbox import FORMAT, say

WIDTH = 4
"""How many numbers each rank brings to a round."""
RETRY_S = 0.1
MAX_STRANGERS = 64
AWAY_S = 10.0
"""Once rank 0 has been at its work for this long, a thread answers those who missed its answer."""
COMPLAIN_S = 30.0
"""Ranks start some seconds apart. One that has not met its gang by now says so in its log."""

# Format, seal, round, rank, then the numbers.
_MESSAGE = struct.Struct(f"!IQQI{WIDTH}q")
GREETING = 0
"""In place of a round. A guest says its count of the gang, which round it is at, and its badge.

Rank 0 answers only if it has begun again since the guest did. Older releases ignore a greeting.
"""
OUT_OF_STEP = "some of the gang's processes have been started again, and others have not"

Rule = Callable[[list[int]], list[int]]
"""From the greatest of each number to the answer. Only rank 0 applies it, so all get the same."""


class _Seal:
    """Marks a message as this instance's own, with no need to send the secret.

    An instance that began in a format with no secrets has only its token for that.
    """

    def __init__(self, token: int, secret: str) -> None:
        import hmac  # Not above, since the guard loads this package and must stay small.

        self._token, self._secret, self._hmac = token, secret.encode(), hmac

    def pack(self, round_number: int, rank: int, *numbers: int) -> bytes:
        message = _MESSAGE.pack(FORMAT, self._token, round_number, rank, *numbers)
        if not self._secret:
            return message
        (seal,) = struct.unpack_from("!Q", self._hmac.digest(self._secret, message, "sha256"))
        return _MESSAGE.pack(FORMAT, seal, round_number, rank, *numbers)

    def unpack(self, message: bytes) -> tuple[int, int, list[int]] | None:
        """The round, the rank and the numbers. None for a stranger's message."""
        _, _, round_number, rank, *numbers = _MESSAGE.unpack(message)
        genuine = self._hmac.compare_digest(message, self.pack(round_number, rank, *numbers))
        return (round_number, rank, numbers) if genuine else None


class Coordinator:
    """Rank 0's side."""

    def __init__(
        self, host: str, port: int, token: int, size: int, rule: Rule = list, secret: str = ""
    ) -> None:
        self._seal = _Seal(token, secret)
        self._size = size
        self._rule = rule
        self._pid = os.getpid()
        self._round = 1
        """The one that is being gathered."""
        self._brought: dict[int, Sequence[int]] = {}
        self._chair = threading.Lock()
        self._closed = threading.Event()
        self._error: RuntimeError | None = None
        self._answer = b""
        self._badges: dict[int, int] = {}
        self._partial: dict[socket.socket, bytes] = {}
        self._guests: dict[int, socket.socket] = {}
        soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, soft + size + MAX_STRANGERS), hard))
        self._listener = _listen(host, port, backlog=size + MAX_STRANGERS)
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._listener, selectors.EVENT_READ, self._listener)
        threading.Thread(target=self._stand_in, daemon=True).start()

    def maximum(self, numbers: Sequence[int]) -> list[int]:
        with self._chair:
            if self._error is not None:
                raise self._error
            self._gather(numbers)
            columns = zip(*self._brought.values(), strict=True)
            greatest = self._rule([max(column) for column in columns])
            self._answer = self._seal.pack(self._round, 0, *greatest)
            self._round, self._brought = self._round + 1, {}
            for connection in self._guests.values():
                self._send_answer(connection)
            return greatest

    def close(self) -> None:
        self._closed.set()
        for connection in [self._listener, *self._partial]:
            if self._pid == os.getpid():  # Its forked children have these sockets open too.
                with suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
            connection.close()
        self._selector.close()

    def _gather(self, numbers: Sequence[int]) -> None:
        self._brought[0] = numbers
        patience_s = COMPLAIN_S if self._round == 1 else None
        while len(self._brought) < self._size:
            if not self._serve(patience_s) and patience_s:
                missing = [rank for rank in range(self._size) if rank not in self._brought]
                port, patience_s = self._listener.getsockname()[1], None
                say(f"still waiting on port {port} for ranks {missing[:8]} of {self._size}")

    def _stand_in(self) -> None:
        """Rank 0 may be waiting, in the program's own collective, for a guest that waits here."""
        seen = 0
        while self._error is None and not self._closed.wait(AWAY_S):
            # The sockets may be closed at any moment.
            with self._chair, suppress(OSError, ValueError, KeyError):
                try:
                    while seen == self._round and self._serve(0):
                        pass
                except RuntimeError as error:
                    self._error = error
                seen = self._round

    def _serve(self, patience_s: float | None) -> bool:
        """Whether anything came in that time."""
        ready = self._selector.select(patience_s)
        for key, _ in ready:
            if key.data is self._listener:
                self._accept()
            elif key.data in self._partial:
                self._read(key.data)
        return bool(ready)

    def _accept(self) -> None:
        connection, _ = self._listener.accept()
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._partial[connection] = b""
        self._selector.register(connection, selectors.EVENT_READ, connection)
        if len(self._partial) > self._size + MAX_STRANGERS:
            known = set(self._guests.values())
            self._drop(next(other for other in self._partial if other not in known))

    def _read(self, connection: socket.socket) -> None:
        chunk = _receive(connection, _MESSAGE.size - len(self._partial[connection]))
        if not chunk:
            self._drop(connection)
            return
        self._partial[connection] += chunk
        if len(self._partial[connection]) < _MESSAGE.size:
            return
        said, self._partial[connection] = self._seal.unpack(self._partial[connection]), b""
        if said is None:
            self._drop(connection)
            return
        round_number, rank, numbers = said
        if round_number == GREETING:
            self._greet(connection, rank, *numbers[:3])
        elif not 0 < rank < self._size:
            self._drop(connection)
        elif round_number == self._round:
            self._guests[rank] = connection
            self._brought[rank] = numbers
        elif round_number == self._round - 1:
            # Its connection broke before the last answer arrived.
            self._send_answer(connection)

    def _greet(
        self, connection: socket.socket, rank: int, size: int, round_number: int, badge: int
    ) -> None:
        if size != self._size:
            raise RuntimeError(
                f"one server counts {self._size} processes in the gang, and another {size}: "
                "LOCAL_WORLD_SIZE must be the same on every server"
            )
        # The last answer is only for the guest that asked, and not for its successor.
        if self._badges.setdefault(rank, badge) != badge or (round_number == 1 and self._round > 2):
            raise RuntimeError(OUT_OF_STEP)
        if round_number > self._round:
            with suppress(OSError):
                refusal = self._seal.pack(GREETING, 0, *[0] * WIDTH)
                connection.sendall(refusal, socket.MSG_NOSIGNAL)

    def _send_answer(self, connection: socket.socket) -> None:
        with suppress(OSError):  # The guest connects again and repeats its question.
            connection.sendall(self._answer, socket.MSG_NOSIGNAL)

    def _drop(self, connection: socket.socket) -> None:
        self._selector.unregister(connection)
        del self._partial[connection]
        connection.close()


class Participant:
    """Any other rank's side."""

    def __init__(
        self, host: str, port: int, token: int, rank: int, size: int = 2, secret: str = ""
    ) -> None:
        self._address = (host, port)
        self._seal = _Seal(token, secret)
        self._rank = rank
        self._size = size
        self._round = 0
        (self._badge,) = struct.unpack("q", os.urandom(8))
        """Tells this guest from an earlier one of its rank, even in the same process."""
        self._connection: socket.socket | None = None

    def maximum(self, numbers: Sequence[int]) -> list[int]:
        self._round += 1
        question = self._seal.pack(self._round, self._rank, *numbers)
        complain_at = time.monotonic() + COMPLAIN_S
        while True:
            try:
                return self._ask(question)
            except OSError as error:
                if time.monotonic() > complain_at:
                    complain_at = float("inf")
                    host, port = self._address
                    say(f"still trying to reach rank 0 at {host}, port {port}: {error}")
            self.close()
            time.sleep(RETRY_S)

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _ask(self, question: bytes) -> list[int]:
        if self._connection is None:
            self._connection = socket.create_connection(self._address, timeout=None)
            self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # Without probes, a connection that the chair gave up during a partition looks idle.
            self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10)
            self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 10)
            numbers = self._size, self._round, self._badge, 0
            question = self._seal.pack(GREETING, self._rank, *numbers) + question
        self._connection.sendall(question, socket.MSG_NOSIGNAL)
        answer = b""
        while len(answer) < _MESSAGE.size:
            chunk = self._connection.recv(_MESSAGE.size - len(answer))
            if not chunk:
                raise ConnectionResetError("rank 0 closed the connection")
            answer += chunk
        # Only rank 0 answers, so an echo of this rank's own words is no answer.
        if (said := self._seal.unpack(answer)) is None or said[1] != 0:
            raise ConnectionError("the answer is not from this gang's rank 0")
        round_number, _, greatest = said
        if round_number == GREETING:
            raise RuntimeError(OUT_OF_STEP)
        if round_number != self._round:
            raise ConnectionError("the answer is to another question")
        return greatest


class Alone:
    """A gang of one."""

    def maximum(self, numbers: Sequence[int]) -> list[int]:
        return list(numbers)

    def close(self) -> None:
        pass


Meeting = Coordinator | Participant | Alone


def join(
    host: str, port: int, token: int, rank: int, size: int, rule: Rule = list, secret: str = ""
) -> Meeting:
    """Take a rank's place at the meeting on rank 0's host."""
    if size == 1:
        return Alone()
    if rank == 0:
        return Coordinator(host, port, token, size, rule, secret)
    return Participant(host, port, token, rank, size, secret)


def _listen(host: str, port: int, backlog: int) -> socket.socket:
    """Debian makes a server's own name 127.0.1.1 to itself, which is not where the others call."""
    family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    if host in (address[0], "localhost") or not ipaddress.ip_address(address[0]).is_loopback:
        return socket.create_server(address, family=family, backlog=backlog)
    both = socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if both else socket.AF_INET
    return socket.create_server(("", port), family=family, backlog=backlog, dualstack_ipv6=both)


def _receive(connection: socket.socket, size: int) -> bytes:
    try:
        return connection.recv(size)
    except OSError:
        return b""
