"""A gang program that waits at a chosen point of its save, for a fault: slow_saver.py RESULTS."""

import json
import os
import sys
import time
from pathlib import Path

from wattlease.job import Job

results, launched_s, job = Path(sys.argv[1]), time.monotonic(), Job()


def trace(what: str, **more: object) -> None:
    line = {"what": what, "token": os.environ["WATTLEASE_TOKEN"], "rank": job.rank} | more
    with (results / "trace").open("a") as file:
        file.write(f"{json.dumps(line)}\n")


def reach(point: str) -> None:
    if (gate := results / f"gate-{point}-{job.rank}").exists():
        trace("waits")
    while gate.exists():
        time.sleep(0.01)


def save(folder: Path) -> None:
    saved.append(step)
    reach("begun")
    for part, point in (("model", "half"), ("optimizer", "written")):
        (folder / part).mkdir(parents=True, exist_ok=True)
        (folder / part / str(step)).write_text(str(total))
        reach(point)


step, total, files = 0, 0, []
if job.restore_folder:
    files = sorted(job.restore_folder.glob("*/*"))
    step, total = int(files[0].name), int(files[0].read_text())
names = [f"{file.parent.name}/{file.name}" for file in files]
trace("start", step=step, files=names, launched_s=launched_s, pid=os.getpid())
job.wait_for_gang()
while not (results / "end").exists() or step < int((results / "end").read_text()):
    saved: list[int] = []
    job.safe_point(save)
    if saved:
        reach("handed over")
    time.sleep(0.05)
    step += 1
    total += step
    job.progress(step)
trace("finished", total=total)
