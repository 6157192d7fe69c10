"""Looking at sliced jobs from outside."""

import os
from pathlib import Path

from wattlease.runner import procfs


def slicers(folder: Path) -> list[procfs.Process]:
    def keeps(pid):
        try:
            words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
        except OSError:
            return False
        return b"wattlease.runner.slicer" in words and words[-2].startswith(os.fsencode(folder))

    return [process for process in procfs.everything() if keeps(process.pid)]


def cpu_s(processes) -> float:
    ticks = 0
    for process in processes:
        fields = Path(f"/proc/{process.pid}/stat").read_bytes().rpartition(b") ")[2].split()
        ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")
