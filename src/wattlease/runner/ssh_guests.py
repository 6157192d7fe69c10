"""The processes that a gang has started on this server by ssh, which are children of sshd.

ssh passes on none of the job's marks. But a server runs one job at a time, so a session of the
job's account that came from one of the gang's servers, with no terminal, is taken to be the job's.
"""

import ipaddress
import os
import signal
import socket
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.job.mailbox import replace_file
from wattlease.runner import procfs
from wattlease.runner.procfs import Process

PASSES = 4
"""A process may fork before it is killed. Sessions that keep coming must not hold up a stop."""


class Hosts(Struct, frozen=True):
    uid: int
    addresses: frozenset[str]
    earlier: frozenset[str] = frozenset()
    """The connections whose sessions were there before the rank. Their children are not its."""


def note_hosts(file: Path, names: tuple[str, ...], uid: int) -> None:
    """It may wait on a name server, so a thread of the keeper calls it, and not the agent."""
    addresses = frozenset(address for name in names for address in _addresses(name))
    if addresses and (keeper := procfs.look(os.getpid())):
        older = (each for each in procfs.everything() if each.started < keeper.started)
        earlier = frozenset(_connection(each, Hosts(uid, addresses)) for each in older)
        with suppress(OSError):
            replace_file(file, msgspec.json.encode(Hosts(uid, addresses, earlier)))


def kill_guests(file: Path) -> None:
    """With their descendants. It reads the whole process table."""
    try:
        hosts = msgspec.json.decode(file.read_bytes(), type=Hosts)
    except (OSError, ValueError):
        return
    for _ in range(PASSES):
        table = procfs.everything()
        if not (found := [each for each in table if _connection(each, hosts)]):
            return
        procfs.send(found + procfs.descendants((x.pid for x in found), table), signal.SIGKILL)


def _connection(process: Process, hosts: Hosts) -> str:
    """That of its session, if that could be the job's."""
    if procfs.status(process.pid).get("Uid", [""])[0] != str(hosts.uid):
        return ""
    connection = os.fsdecode(procfs.variable(process.pid, "SSH_CONNECTION") or b"")
    ours = connection.partition(" ")[0] in hosts.addresses and connection not in hosts.earlier
    return connection if ours and not procfs.variable(process.pid, "SSH_TTY") else ""


def _addresses(name: str) -> Iterator[str]:
    """Servers with loopback addresses are one machine, where a session could be anybody's."""
    with suppress(OSError, UnicodeError):
        for *_, (address, *_) in socket.getaddrinfo(name, None, type=socket.SOCK_STREAM):
            if not ipaddress.ip_address(address).is_loopback:
                yield str(address)
