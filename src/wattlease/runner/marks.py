"""A mark on every process of a rank, which needs no disk, no cgroup and no living keeper.

It is the hard limit on file locks, which Linux has not enforced since 2.4. Children inherit it,
and it survives `setsid`, `env -i` and a rewritten title. No job can raise it back to unlimited.
"""

import os
import re
import resource
import zlib
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from wattlease.runner import procfs
from wattlease.runner.procfs import Process

RLIMIT_LOCKS = 10
TOKEN_BITS = 32
_HARD_LIMIT = re.compile(rb"^Max file locks +\S+ +(\d+)", re.MULTILINE)


def _server_part(ranks: Path) -> int:
    """31 bits that tell one agent's ranks from another's, where several share a machine."""
    return zlib.crc32(bytes(ranks)) >> 2 | 1 << 30


def mark(pid: int, ranks: Path, token: int) -> None:
    value = _server_part(ranks) << TOKEN_BITS | token
    with suppress(OSError, ValueError):  # An agent that is not root may have a lower limit already.
        resource.prlimit(pid, RLIMIT_LOCKS, (value, value))


def marked(ranks: Path) -> dict[int, list[Process]]:
    """The live processes of this server's ranks, by token. It reads the whole process table."""
    ours, found = _server_part(ranks), defaultdict(list)
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        if limit := _HARD_LIMIT.search(procfs.limits(pid)):
            server, token = divmod(int(limit[1]), 1 << TOKEN_BITS)
            if server == ours and (process := procfs.look(pid)):
                found[token].append(process)
    return dict(found)
