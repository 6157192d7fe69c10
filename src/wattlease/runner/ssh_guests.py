"""The processes that a gang has started on this server by ssh, which are children of sshd.

ssh passes on none of the job's marks. But a server runs one job at a time, so a session of the
job's account that came from one of the gang's servers, with no terminal, is taken to be the job's.
It is paused, throttled and ended with the rank.
"""

import ipaddress
import os
import signal
import socket
from collections.abc import Callable, Container, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.job.mailbox import replace_file
from wattlease.model.trials import is_loopback
from wattlease.runner import procfs
from wattlease.runner.cpu_cgroups import CpuCgroup
from wattlease.runner.procfs import Process
from wattlease.system import clock

PASSES = 4
"""A process may fork before it is killed. Sessions that keep coming must not hold up a stop."""
EXEC_S = 0.2
"""How long a look that will not be repeated waits for processes that are changing programs."""
LOOK_S = 0.5
"""A new session runs freely for up to this long, beside a rank that is paused or throttled."""
OWN_ADDRESSES = frozenset(("127.0.0.1", "::1"))
"""Where a session comes from after `ssh localhost`, or on Debian `ssh $(hostname)`."""


class Hosts(Struct, frozen=True):
    uid: int
    addresses: frozenset[str]
    earlier: frozenset[str] = frozenset()
    """The connections whose sessions were there before the rank. Their children are not its."""


class GuestWatch:
    """Each look lists the server's processes, so it is not made at every call."""

    def __init__(
        self, hosts: Path, take_in: Callable[[Path], list[Process]], quota: CpuCgroup | None
    ) -> None:
        self._hosts, self._take_in, self._quota = hosts, take_in, quota
        self._due = 0.0
        self._seen: set[int] = set()

    def look(self) -> None:
        if clock.now() < self._due:
            return
        self._due = clock.now() + LOOK_S
        before, self._seen = self._seen, {guest.pid for guest in self._take_in(self._hosts)}
        for pid in self._seen - before:
            with suppress(OSError):  # It has ended.
                if self._quota:
                    self._quota.join(pid)


def note_hosts(file: Path, names: tuple[str, ...], uid: int) -> None:
    """It may wait on a name server, so a thread of the keeper calls it, and not the agent."""
    addresses = frozenset(address for name in names for address in _addresses(name))
    if os.geteuid() == 0 and not any(map(is_loopback, names)):
        addresses |= OWN_ADDRESSES
    if addresses and (keeper := procfs.look(os.getpid())):
        older = (each for each in procfs.everything() if each.started < keeper.started)
        hosts, until = Hosts(uid, addresses), clock.now() + EXEC_S
        earlier = frozenset(_connection(each, hosts, until) for each in older)
        with suppress(OSError):
            replace_file(file, msgspec.json.encode(Hosts(uid, addresses, earlier)))


def find_guests(file: Path, known: Container[int] = (), until: float = 0.0) -> list[Process]:
    """With their descendants, but for the pids that are `known` to be the rank's already."""
    try:
        hosts = msgspec.json.decode(file.read_bytes(), type=Hosts)
    except (OSError, ValueError):
        return []
    owned = (procfs.look(pid) for pid in procfs.owned_by(hosts.uid) if pid not in known)
    if not (found := [each for each in owned if each and _connection(each, hosts, until)]):
        return []
    below = procfs.descendants((each.pid for each in found), procfs.everything())
    return list({each.pid: each for each in found + below}.values())


def kill_guests(file: Path) -> None:
    until = clock.now() + EXEC_S
    for _ in range(PASSES):
        if not (found := find_guests(file, until=until)):
            return
        procfs.send(found, signal.SIGKILL)


def _connection(process: Process, hosts: Hosts, until: float) -> str:
    """That of its session, if that could be the job's."""
    if procfs.status(process.pid).get("Uid", [""])[0] != str(hosts.uid):
        return ""
    variables = procfs.environment(process.pid, until)
    connection = os.fsdecode(variables.get(b"SSH_CONNECTION", b""))
    ours = connection.partition(" ")[0] in hosts.addresses and connection not in hosts.earlier
    return connection if ours and not variables.get(b"SSH_TTY") else ""


def _addresses(name: str) -> Iterator[str]:
    """Servers with loopback addresses are one machine, where a session could be anybody's."""
    with suppress(OSError, UnicodeError):
        for *_, (address, *_) in socket.getaddrinfo(name, None, type=socket.SOCK_STREAM):
            if not ipaddress.ip_address(address).is_loopback:
                yield str(address)
