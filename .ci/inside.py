"""The first process of a task's namespaces: `inside.py normal|idle REPORT COMMAND...`.

It runs the command, reaps orphans, and reports how well the machine served the task's cores.
When it ends, the kernel ends whatever the command left running.
"""

import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

AUTOGROUP = Path("/proc/self/autogroup")
TICK_S = 0.02
STALL_S = 0.05
"""A third of the shortest gap that any test takes for a freeze."""


def watch(core, stalls):
    os.sched_setaffinity(0, {core})
    while True:
        before = time.monotonic()
        time.sleep(TICK_S)
        late_s = time.monotonic() - before - TICK_S
        if late_s > STALL_S:
            stalls.append((time.time(), late_s))


def idle_s(cores):
    rows = {
        name: ticks
        for name, *ticks in map(str.split, Path("/proc/stat").read_text().split("\n")[:-1])
    }
    ticks = sum(int(tick) for core in cores for tick in rows[f"cpu{core}"][3:5])
    return ticks / os.sysconf("SC_CLK_TCK")


def give_way():
    """Linux may share a core out by session first, so the session's priority must fall too."""
    os.setsid()
    if AUTOGROUP.exists():
        AUTOGROUP.write_text("19")
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


def main(priority, report, *command):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # Open MPI names its shared memory by process id, and two tasks can have the same ids.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    cores, stalls = os.sched_getaffinity(0), []
    began, idle_before_s = time.monotonic(), idle_s(cores)
    if priority == "idle":
        give_way()
    child = subprocess.Popen(command)
    for core in cores if priority == "normal" else ():
        threading.Thread(target=watch, args=(core, stalls), daemon=True).start()
    ended = None
    while ended != child.pid:
        ended, status = os.wait()
    busy_cores = len(cores) - (idle_s(cores) - idle_before_s) / (time.monotonic() - began)
    used = os.times()
    used_s = used.children_user + used.children_system
    Path(report).write_text(
        json.dumps({"stalls": stalls, "busy_cores": busy_cores, "used_s": used_s})
    )
    return os.waitstatus_to_exitcode(status)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
