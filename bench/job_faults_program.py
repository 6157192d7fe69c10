"""The job that bench/job_faults.py runs: job_faults_program.py SHARED api|exit STEPS.

With `check` for its mode, it is the check of its own files.

It writes each thing that it does to SHARED/traces, and takes its server's faults from SHARED/flags.
"""

import json
import os
import random
import signal
import sys
import time
from pathlib import Path

STEP_S = 0.1
STATE_BYTES = 1 << 20

shared, mode, last_step = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
name, token, rank = (os.environ[f"WATTLEASE_{key}"] for key in ("JOB", "TOKEN", "RANK"))
server = Path(os.environ["WATTLEASE_FOLDER"]).parents[2].name
trace = os.open(shared / "traces" / name, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
step = 0


def say(what):
    line = [time.monotonic(), what, int(token), int(rank), os.getpid(), server, step]
    os.write(trace, json.dumps(line).encode() + b"\n")


def state():
    return random.Random(f"{name} {rank} {step}").randbytes(STATE_BYTES)


def save(folder):
    if mode == "api" and (shared / "flags" / f"failed_save-{server}").exists():
        raise RuntimeError("file write failed")
    (folder / f"state-{step}").write_bytes(state())
    for old in sorted(folder.glob("state-*"), key=os.path.getmtime)[:-2]:
        old.unlink()
    say("saved")


def load(folder):
    """Like many real programs, it goes by the files' times."""
    global step
    if newest := max(folder.glob("state-*"), key=os.path.getmtime, default=None):
        step = int(newest.name.removeprefix("state-"))
        if newest.read_bytes() != state():
            say("torn")
            sys.exit("the state is torn")


def work():
    global step
    time.sleep(STEP_S)
    step += 1
    say("step")


def with_api():
    from wattlease.job import Job

    job = Job()
    if job.restore_folder:
        load(job.restore_folder)
    say("start")
    job.wait_for_gang()
    while step < last_step:
        job.safe_point(save)
        work()
        job.progress(step * STEP_S)


def until_told():
    told = []
    signal.signal(signal.SIGUSR1, lambda *_: told.append(True))
    load(Path())
    say("start")
    while step < last_step and not told:
        work()
    save(Path()) if step < last_step else Path("done").touch()


def check():
    global step
    newest = max(Path().glob("state-*"), key=os.path.getmtime, default=None)
    if Path("done").exists() or newest is None:
        return "done" if Path("done").exists() else "none"
    step = int(newest.name.removeprefix("state-"))
    return step if newest.read_bytes() == state() else "torn"


if mode == "check":
    print(check())
    sys.exit()
if (shared / "flags" / f"bad_server-{server}").exists():
    sys.exit("this server lacks a library")
(with_api if mode == "api" else until_told)()
