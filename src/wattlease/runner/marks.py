"""Marks on every process of a rank, which need no disk, no cgroup and no living keeper.

They are the limits on file locks, which Linux has not enforced since 2.4. Children inherit them,
and they survive `setsid`, `env -i` and a rewritten title. The soft limit names the cluster and the
server. The hard one, which no job can raise, names the state folder, and is all that 0.3.0 sets.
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
_LIMITS = re.compile(rb"^Max file locks +(\d+) +(\d+)", re.MULTILINE)


def _parts(ranks: Path, owner: str) -> tuple[int, int]:
    """They tell one agent's ranks from another's, where several share a machine."""
    by_path = zlib.crc32(bytes(ranks)) >> 2 | 1 << 30
    return zlib.crc32(owner.encode()) >> 3 | 1 << 29 if owner else by_path, by_path


def mark(pid: int, ranks: Path, owner: str, token: int) -> None:
    soft, hard = (part << TOKEN_BITS | token for part in _parts(ranks, owner))
    with suppress(OSError, ValueError):  # An agent that is not root may have a lower limit already.
        resource.prlimit(pid, RLIMIT_LOCKS, (soft, hard))


def marked(ranks: Path, owner: str) -> dict[int, list[Process]]:
    """The live processes of this server's ranks, by token. It reads the whole process table."""
    ours, found = _parts(ranks, owner), defaultdict(list)
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        if limits := _LIMITS.search(procfs.limits(pid)):
            (soft, _), (hard, token) = (divmod(int(x), 1 << TOKEN_BITS) for x in limits.groups())
            if (soft == ours[0] or hard == ours[1]) and (process := procfs.look(pid)):
                found[token].append(process)
    return dict(found)
