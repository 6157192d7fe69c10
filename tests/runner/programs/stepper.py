"""A gang program that folds each step into a hash: stepper.py STEPS."""

import builtins
import hashlib
import json
import os
import sys
import time
from pathlib import Path

from wattlease.job import Job

job = Job()
state = {"step": 0, "hash": ""}
if job.restore_folder:
    state = json.loads((job.restore_folder / "deep" / "state.json").read_text())
    print("resumed at", state["step"], flush=True)


def save(folder: Path) -> None:
    if Path("disk-full").exists():
        raise getattr(builtins, Path("disk-full").read_text())("no room\udcff")
    (folder / "deep").mkdir(exist_ok=True)
    (folder / "deep" / "state.json").write_text(json.dumps(state))
    if Path("link-to").exists():
        (folder / "deep" / "link").symlink_to(Path("link-to").read_text())


while state["step"] < int(sys.argv[1]):
    job.safe_point(save)
    state["hash"] = hashlib.sha256(f"{state}{job.rank}".encode()).hexdigest()
    state["step"] += 1
    job.progress(state["step"])
    print("step", state["step"], "acknowledged", job.acknowledged, flush=True)
    time.sleep(float(os.environ.get("STEP_S", 0.01)))
print("result", state["hash"])
