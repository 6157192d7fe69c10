"""Counts its steps in two files that must agree, with the habits that its environment gives it."""

import mmap
import os
import signal
import sys
import time
from pathlib import Path

from wattlease.job import Job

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


def save(folder):
    write(folder / "first")
    if (results / "crash").exists():
        (results / "crash").unlink()
        say("crash", step)
        os.abort()
    time.sleep(7 if "slow save" in habits and step > began > 0 else 0.05)
    write(folder / "second")


if sys.argv[1:] == ["check"]:
    steps = [
        Path(name).read_text() if Path(name).exists() else "none" for name in ("first", "second")
    ]
    print("done" if Path("done").exists() else steps[0] if steps[0] == steps[1] else "torn")
    sys.exit()
time.sleep(1.5 * ("slow start" in habits))
job = Job() if "api" in habits else None
source = Path() if job is None else job.restore_folder
step = began = int((source / "first").read_text()) if source and (source / "first").exists() else 0
maps = {}
for name in ("first", "second") if "mapped" in habits else ():
    Path(name).exists() or write(Path(name))
    maps[name] = mmap.mmap(os.open(name, os.O_RDWR), 8)
signal.signal(signal.SIGUSR1, on_signal)
say("start", step)
while not (results / "end").exists():
    if job is not None:
        job.safe_point(save)
    elif told:
        save(Path())
        sys.exit(85 if "exits 85" in habits else 0)
    time.sleep(0.02)
    step += 1
    for name in maps:
        write(Path(name))
    if job is not None:
        job.progress(step)
    say("step", step)
say("finished", step)
Path("done").touch()
