"""Who may connect, and a thread for each that has.

The library's own listener has no list of addresses, and cannot wait for a commit before it answers.
"""

import asyncio
import select
import socket
import ssl
import threading
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from ipaddress import ip_address, ip_network
from pathlib import Path

from py1815.control import CommandStatus
from py1815.server import PeerRefused, authorize

from wattlease.adapters.common.limit_link import LimitLink
from wattlease.adapters.common.tls import grid_context
from wattlease.adapters.dnp3.points import LimitOutstation
from wattlease.adapters.dnp3.setpoints import SetpointDesk
from wattlease.adapters.dnp3.settings import Dnp3Settings
from wattlease.model.addresses import split
from wattlease.system.logs import Log

MOST_MASTERS = 16
"""One more closes the oldest connection, which is most likely dead."""
MOST_HANDSHAKES = 64
"""These are counted apart, so that strangers cannot push a master out."""
HANDSHAKE_S = 10.0
IDLE_S = 300.0
READ_BYTES = 4096


class MasterListener:
    def __init__(self, settings: Dnp3Settings, folder: Path, link: LimitLink, log: Log) -> None:
        """Raises `ValueError` if a file or the address cannot be used."""
        self._settings, self._link, self._log = settings, link, log
        self._desk = SetpointDesk(link, settings.mandatory, log)
        self._networks = [ip_network(master) for master in settings.masters]
        self._tls = None
        if settings.ca_file:
            files = settings.ca_file, settings.cert_file, settings.key_file
            self._tls = grid_context("dnp3", folder, files, server=True)
        self._socket = _listen(settings.listen)
        self._lock = threading.Lock()
        """For the two lists of connections, in which the oldest comes first."""
        self._handshakes: list[socket.socket] = []
        self._masters: list[socket.socket] = []

    async def run(self) -> None:
        """Runs until it is cancelled. The limits that are in force then stay in force."""
        self._log("listening", address=self._settings.listen, tls=self._tls is not None)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._link.run())
                tasks.create_task(self._link.keep_checking_in("DNP3", works=lambda: True))
                while True:
                    await self._accept(asyncio.get_running_loop())
        finally:
            self._socket.close()
            with self._lock:
                for connections in (self._handshakes, self._masters):
                    _hang_up(connections, len(connections))

    async def _accept(self, loop: asyncio.AbstractEventLoop) -> None:
        connection, (host, *_) = await loop.sock_accept(self._socket)
        address = getattr(ip_address(host), "ipv4_mapped", None) or ip_address(host)
        if self._networks and not any(address in network for network in self._networks):
            self._log.rarely("master_refused", address=host, why="it is not in dnp3.masters")
            connection.close()
            return
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            if self._tls:
                connection = self._tls.wrap_socket(connection, True, do_handshake_on_connect=False)
        except OSError:  # It has been reset already.
            connection.close()
            return
        with self._lock:
            self._handshakes.append(connection)
            _hang_up(self._handshakes, len(self._handshakes) - MOST_HANDSHAKES)
        threading.Thread(target=self._serve, args=(connection, host, loop), daemon=True).start()

    def _serve(self, connection: socket.socket, host: str, loop: asyncio.AbstractEventLoop) -> None:
        try:
            if self._admit(connection, host):
                commit = partial(self._commit, connection, loop)
                outstation = LimitOutstation(self._settings, self._link, self._desk, commit)
                connection.settimeout(IDLE_S)
                while received := connection.recv(READ_BYTES):
                    connection.sendall(outstation.answer(received))
        except Exception as error:  # Whatever one master sends, the others are still served.
            self._log.rarely("master_lost", address=host, why=repr(error))
        finally:
            with self._lock, connection:
                for connections in (self._handshakes, self._masters):
                    if connection in connections:
                        connections.remove(connection)

    def _admit(self, connection: socket.socket, host: str) -> bool:
        if isinstance(connection, ssl.SSLSocket):
            try:
                connection.settimeout(HANDSHAKE_S)
                connection.do_handshake()
                # It only calls `getpeercert`, which a socket has too.
                authorize(connection, frozenset(self._settings.master_names))  # type: ignore[arg-type]
            except (OSError, PeerRefused) as error:
                self._log.rarely("master_refused", address=host, why=str(error))
                return False
        with self._lock:
            if connection not in self._handshakes:
                return False
            self._handshakes.remove(connection)
            self._masters.append(connection)
            _hang_up(self._masters, len(self._masters) - MOST_MASTERS)
        self._log("master_connected", address=host)
        return True

    def _commit(
        self,
        connection: socket.socket,
        loop: asyncio.AbstractEventLoop,
        id: str,
        limit_mw: float | None,
    ) -> Future[CommandStatus]:
        """A setpoint carries no time. One that was held up on a connection which its master has
        given up could undo a newer one, so each setpoint closes the other connections.

        If its own master has hung up, it spares the later ones: the newer setpoint may be there.
        """
        with self._lock:
            if connection not in self._masters:
                blocked = Future[CommandStatus]()
                blocked.set_result(CommandStatus.BLOCKED_OTHER_MASTER)
                return blocked
            _hang_up(self._masters, self._masters.index(connection))
            if not _has_hung_up(connection):
                self._masters.reverse()
                _hang_up(self._masters, len(self._masters) - 1)
            # The loop starts these in order, so setpoints are numbered in the order of the lock.
            return asyncio.run_coroutine_threadsafe(self._desk.commit(id, limit_mw), loop)


def _listen(address: str) -> socket.socket:
    host, port = split(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        bound = socket.create_server((host, port), family=family, dualstack_ipv6=host == "::")
    except OSError as error:
        raise ValueError(f"dnp3.listen: cannot listen on {address}: {error.strerror}") from error
    bound.setblocking(False)
    return bound


def _has_hung_up(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


def _hang_up(connections: list[socket.socket], count: int) -> None:
    """Ends the first ones. Each one's thread then wakes, and closes it."""
    for _ in range(count):
        with suppress(OSError):
            # A TLS socket's own `shutdown` would have its thread go on in plain text.
            socket.socket.shutdown(connections.pop(0), socket.SHUT_RDWR)
