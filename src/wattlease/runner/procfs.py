"""Processes, as /proc shows them. Any of them may end while we look."""

import ctypes
import os
import re
import signal
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

from wattlease.system import clock

# Called by number, since Python built against old headers, as conda's is, has neither.
_PIDFD_SEND_SIGNAL, _PIDFD_OPEN = 424, 434
_LIBC = ctypes.CDLL(None, use_errno=True)


class Process(NamedTuple):
    pid: int
    started: int
    """Clock ticks after boot. With the pid it names one process, though pids are used again."""
    parent: int
    session: int
    state: str
    name: str


def boot_id() -> str:
    return _read("/proc/sys/kernel/random/boot_id").decode().strip()


def look(pid: int) -> Process | None:
    """The process, unless it has ended."""
    head, _, tail = _read(f"/proc/{pid}/stat").rpartition(b") ")
    fields = tail.split()
    # A process whose first thread has ended shows as a zombie while its other threads work.
    if not fields or (fields[0] in b"ZX" and int(fields[17]) <= 1):
        return None
    name = head.partition(b"(")[2].decode(errors="replace")
    return Process(pid, int(fields[19]), int(fields[1]), int(fields[3]), fields[0].decode(), name)


def cpu_ticks(pid: int) -> int:
    """The CPU time that it has used, in user mode and in the kernel."""
    return sum(map(int, _read(f"/proc/{pid}/stat").rpartition(b") ")[2].split()[11:13]))


def look_again(pid: int, started: int) -> Process | None:
    process = look(pid)
    return process if process is not None and process.started == started else None


def everything() -> list[Process]:
    found = (look(int(name)) for name in os.listdir("/proc") if name.isdigit())
    return [process for process in found if process is not None]


def owned_by(uid: int) -> list[int]:
    """The pids of an account's processes, with no need to read the process table."""
    pids = []
    for entry in os.scandir("/proc"):
        with suppress(FileNotFoundError, ProcessLookupError):
            pids += [int(entry.name)] if entry.name.isdigit() and entry.stat().st_uid == uid else []
    return pids


def descendants(roots: Iterable[int], table: list[Process]) -> list[Process]:
    """Parents come before their children."""
    children = defaultdict(list)
    for process in table:
        children[process.parent].append(process)
    found = [child for root in roots for child in children.pop(root, ())]
    for process in found:
        found.extend(children.pop(process.pid, ()))
    return found


def children(pid: int) -> list[int]:
    """Those that its first thread has started, with no search of the process table."""
    return [int(word) for word in _read(f"/proc/{pid}/task/{pid}/children").split()]


def own_descendants() -> list[Process]:
    """Parents first. It may miss one whose sibling is just ending, but reads no process table."""
    if not os.path.exists("/proc/thread-self/children"):
        return descendants([os.getpid()], everything())
    found, parents = [], [os.getpid()]
    for pid in parents:
        with suppress(FileNotFoundError, ProcessLookupError):
            lists = (
                _read(f"/proc/{pid}/task/{x}/children") for x in os.listdir(f"/proc/{pid}/task")
            )
            parents += (pids := [int(word) for words in lists for word in words.split()])
            found += [process for process in map(look, pids) if process]
    return found


def thread_states(pid: int) -> list[str]:
    with suppress(FileNotFoundError, ProcessLookupError):
        lines = (_read(f"/proc/{pid}/task/{tid}/stat") for tid in os.listdir(f"/proc/{pid}/task"))
        return [line.rpartition(b") ")[2][:1].decode() for line in lines if line]
    return []


def has_variable(pid: int, name: str, value: str) -> bool:
    return os.fsencode(f"{name}={value}") in _read(f"/proc/{pid}/environ").split(b"\0")


def variable(pid: int, name: str) -> bytes | None:
    return environment(pid).get(name.encode())


def environment(pid: int, until: float = 0.0) -> dict[bytes, bytes]:
    """A process shows none in the midst of an `exec`. That is waited for, `until` this time."""
    path = f"/proc/{pid}/environ"
    while not (text := _read(path)) and clock.now() < until and not _has_no_environment(pid):
        time.sleep(0.001)
    pairs = (each.partition(b"=") for each in reversed(text.split(b"\0")) if each)
    return {key: value for key, _, value in pairs}


def _has_no_environment(pid: int) -> bool:
    """An `exec` gives the new program's code its address only once the variables are in place."""
    if not (fields := _read(f"/proc/{pid}/stat").rpartition(b") ")[2].split()):
        return True
    size, code, begin, end = (int(fields[place]) for place in (20, 23, 47, 48))
    return not size or (code != 0 and begin == end)


def limits(pid: int) -> bytes:
    return _read(f"/proc/{pid}/limits")


def cgroups(pid: int | Literal["self"]) -> list[str]:
    """One `HIERARCHY:CONTROLLERS:PATH` for each hierarchy."""
    return os.fsdecode(_read(f"/proc/{pid}/cgroup")).splitlines()


def mount_table() -> str:
    return os.fsdecode(_read("/proc/self/mounts"))


def mount_point(field: str) -> Path:
    """The table writes a space, and some other characters, as a backslash and an octal number."""
    return Path(re.sub(r"\\([0-7]{3})", lambda escape: chr(int(escape[1], 8)), field))


def socket_paths(pid: int) -> list[str]:
    """Where the process's Unix sockets are bound."""
    held = set()
    with suppress(OSError):
        for handle in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                held.add(os.readlink(f"/proc/{pid}/fd/{handle}"))
    lines = os.fsdecode(_read(f"/proc/{pid}/net/unix")).splitlines()
    rows = (line.split(maxsplit=7) for line in lines)
    return [row[7] for row in rows if row[7:] and f"socket:[{row[6]}]" in held]


def command_line(pid: int) -> bytes:
    return _read(f"/proc/{pid}/cmdline")


def title(pid: int) -> str:
    return command_line(pid).partition(b"\0")[0].decode(errors="replace")


def status(pid: int) -> dict[str, list[str]]:
    lines = _read(f"/proc/{pid}/status").decode(errors="replace").splitlines()
    return {name: rest.split() for name, _, rest in (line.partition(":") for line in lines)}


def is_stopping(pid: int) -> bool:
    """Whether it is stopped by a signal, or will be when it next runs."""
    stopped, pending = stop_state(pid)
    return stopped or signal.SIGSTOP in pending


def stop_state(pid: int) -> tuple[bool, set[signal.Signals]]:
    """Whether it is stopped by a signal, and which stopping signals it has yet to take."""
    found = status(pid)
    mask = int(found.get("ShdPnd", ["0"])[0], 16)
    stops = signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU
    return found.get("State", [""])[0] == "T", {each for each in stops if mask >> (each - 1) & 1}


def send(processes: Iterable[Process], number: signal.Signals) -> None:
    """Signal these very processes, and never one that has taken over a pid."""
    for process in processes:
        if (handle := open_handle(process)) is not None:
            send_to(handle, number)
            os.close(handle)


def open_handle(process: Process) -> int | None:
    """A pidfd for this very process, unless it has ended."""
    with suppress(ProcessLookupError, PermissionError):
        handle = _system_call(_PIDFD_OPEN, process.pid, 0)
        if look_again(process.pid, process.started):
            return handle
        os.close(handle)
    return None


def send_to(handle: int, number: signal.Signals) -> None:
    with suppress(ProcessLookupError, PermissionError):
        _system_call(_PIDFD_SEND_SIGNAL, handle, number, 0, 0)


def _system_call(*words: int) -> int:
    result: int = _LIBC.syscall(*map(ctypes.c_long, words))
    if result < 0:
        code = ctypes.get_errno()
        raise OSError(code, os.strerror(code))
    return result


def _read(path: str) -> bytes:
    try:
        with open(path, "rb", buffering=0) as file:
            return file.read()
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return b""
