"""Counts its steps in two files that must agree, with the habits that its environment gives it.

With the argument `check`, it is the check of those files.
"""

import mmap
import os
import signal
import sys
import time
from pathlib import Path

from wattlease.job import Job

FILES = ("first", "second")
CRASHES = {
    "abort": os.abort,
    "traceback": lambda: 1 / 0,
    "exit 0": lambda: os._exit(0),
    "exit 2": lambda: os._exit(2),
    "exit 85": lambda: os._exit(85),
    "terminated": lambda: os.kill(os.getpid(), signal.SIGTERM),
}

if sys.argv[1:] == ["check"]:
    first, second = (Path(name).read_text() if Path(name).exists() else "none" for name in FILES)
    print("done" if Path("done").exists() else first if first == second else "torn")
    sys.exit()

habits, results = os.environ["HABITS"].split(","), Path(os.environ["RESULTS"])
trace = os.open(results / "trace", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
told = []


def say(what, step):
    os.write(trace, f"{what} {step} {os.getpid()}\n".encode())


def on_signal(*_):
    if "deaf once told" in habits:
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)
    told.append(1)


def write(path):
    if path.name in maps:
        maps[path.name][:] = b"%8d" % step
    else:
        path.write_text(f"{step:8}")


def may_crash(point):
    order = results / "crash"
    if order.exists() and order.read_text().startswith(point):
        how = order.read_text().partition(",")[2]
        order.unlink()
        say("crash", step)
        CRASHES["abort" if job else how]()


def save(folder):
    may_crash("before")
    write(folder / "first")
    may_crash("between")
    time.sleep(7 if "slow save" in habits and step > began > 0 else 0.05)
    write(folder / "second")
    may_crash("after")


def stop():
    time.sleep(1.5 * ("slow to stop" in habits))
    if "only dumps" in habits:
        say("quit", step)
        sys.exit()
    save(Path())
    sys.exit(85 if "exits 85" in habits else 0)


time.sleep(1.5 * ("slow start" in habits))
job = Job() if "api" in habits else None
source = Path() if job is None else job.restore_folder
step = began = int((source / "first").read_text()) if source and (source / "first").exists() else 0
maps = {}
for name in FILES if "mapped" in habits else ():
    Path(name).exists() or write(Path(name))
    maps[name] = mmap.mmap(os.open(name, os.O_RDWR), 8)
signal.signal(signal.SIGUSR1, on_signal)
say("start", step)
while not ((results / "end").exists() or (told and (results / "end when told").exists())):
    if job is not None:
        job.safe_point(save)
    elif told:
        stop()
    time.sleep(0.02)
    step += 1
    for name in FILES if maps or ("only dumps" in habits and step % 150 == 0) else ():
        write(Path(name))
    if job is not None:
        job.progress(step)
    say("step", step)
say("finished", step)
for name in FILES if "saves its last step" in habits else ():
    write(Path(name))
Path("done").touch()
sys.exit("fails in teardown" in habits)
