"""A real job that writes down when it ran. It says nothing of how it may be stopped."""

import json
import os
import sys
import threading
import time
from itertools import count
from pathlib import Path

from wattlease.job import Job

BEAT_S = 0.02
STEP_S = 0.1


def main():
    name = "-".join(os.environ[f"WATTLEASE_{key}"] for key in ("JOB", "TOKEN", "RANK"))
    diary = os.open(Path(sys.argv[1], name), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def note(what, step=None):
        os.write(diary, json.dumps([time.time(), what, step]).encode() + b"\n")

    def beat():
        while True:
            note("beat")
            time.sleep(BEAT_S)

    def save(folder):
        note("save", step)
        Path(folder, "step").write_text(str(step))

    job = Job()
    first = int(Path(job.restore_folder, "step").read_text()) if job.restore_folder else 0
    note("start", first)
    threading.Thread(target=beat, daemon=True).start()
    job.wait_for_gang()
    for step in count(first):
        job.progress(step * STEP_S)
        job.safe_point(save)
        time.sleep(STEP_S)
        note("step", step)


if __name__ == "__main__":
    main()
