"""The processes that a gang has started on this server by ssh, which are children of sshd.

ssh passes on none of the job's marks. But a server runs one job at a time, so a session of the
job's account that came from one of the gang's servers, with no terminal, is taken to be the job's.
"""

import ipaddress
import os
import socket
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.job.mailbox import replace_file
from wattlease.runner import procfs
from wattlease.runner.procfs import Process


class Hosts(Struct, frozen=True):
    uid: int
    addresses: frozenset[str]
    since: int
    """When the rank's keeper started, as `Process.started`."""


def note_hosts(file: Path, names: tuple[str, ...], uid: int) -> None:
    """It may wait on a name server, so a thread of the keeper calls it, and not the agent."""
    addresses = frozenset(address for name in names for address in _addresses(name))
    if addresses and (keeper := procfs.look(os.getpid())):
        with suppress(OSError):
            replace_file(file, msgspec.json.encode(Hosts(uid, addresses, keeper.started)))


def guests(file: Path) -> list[Process]:
    """With their descendants. It reads the whole process table."""
    try:
        hosts = msgspec.json.decode(file.read_bytes(), type=Hosts)
    except (OSError, ValueError):
        return []
    table = procfs.everything()
    found = [each for each in table if each.started >= hosts.since and _came_from(each, hosts)]
    return list({*found, *procfs.descendants((each.pid for each in found), table)})


def _came_from(process: Process, hosts: Hosts) -> bool:
    source = os.fsdecode(procfs.variable(process.pid, "SSH_CONNECTION") or b"").partition(" ")[0]
    if source not in hosts.addresses or procfs.variable(process.pid, "SSH_TTY"):
        return False
    return procfs.status(process.pid).get("Uid", [""])[0] == str(hosts.uid)


def _addresses(name: str) -> Iterator[str]:
    """Servers with loopback addresses are one machine, where a session could be anybody's."""
    with suppress(OSError, UnicodeError):
        for *_, (address, *_) in socket.getaddrinfo(name, None, type=socket.SOCK_STREAM):
            if not ipaddress.ip_address(address).is_loopback:
                yield str(address)
