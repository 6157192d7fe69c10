"""What a machine's processes cost, and the sum over all machines."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress

import psutil

from wattlease_lab.backends.local.blueprint import Unit
from wattlease_lab.backends.local.usage import Usage
from wattlease_lab.backends.multihost.machine_log import Spent

_ROLES = ("leader", "controller", "relay", "store", "agent", "guard")


class CostMeter:
    def __init__(self) -> None:
        self._spent_s: dict[int, float] = {}
        self._machine_s = 0.0
        self._last_s: float | None = None

    def sample(self, now_s: float, pids: Mapping[Unit, int], leader: Unit | None) -> Spent | None:
        """The first call only notes where the counts stand."""
        cpu_s: defaultdict[str, float] = defaultdict(float)
        leader_mb = None
        for unit, pid in pids.items():
            with suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                used_s = sum(process.cpu_times()[:2]) - self._spent_s.get(pid, 0.0)
                self._spent_s[pid] = self._spent_s.get(pid, 0.0) + used_s
                cpu_s[unit.role] += used_s
                if unit == leader:
                    cpu_s["leader"], leader_mb = used_s, process.memory_info().rss / 1e6
        times, memory = psutil.cpu_times(), psutil.virtual_memory()
        cpu_s["machine"] = sum(times) - times.idle - times.iowait - self._machine_s
        self._machine_s += cpu_s["machine"]
        last_s, self._last_s = self._last_s, now_s
        if last_s is None:
            return None
        used_mb = (memory.total - memory.available) / 1e6
        return Spent(now_s, now_s - last_s, cpu_s, leader_mb, used_mb)


def total(lines: Iterable[Spent]) -> Usage | None:
    spent = sorted(lines, key=lambda line: line.t_s)
    leading = [line for line in spent if line.leader_mb is not None]
    if not leading:
        return None
    cpu_s: Counter[str] = Counter()
    for line in spent:
        cpu_s.update(line.cpu_s)
    leader, *others = (cpu_s[role] / spent[-1].t_s for role in _ROLES)
    busiest = max(line.cpu_s["leader"] / line.span_s for line in leading)
    sizes_mb = [line.leader_mb or 0.0 for line in leading]
    return Usage(leader, busiest, max(sizes_mb), sizes_mb[0], *others)
