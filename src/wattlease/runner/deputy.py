"""Ends a rank whose keeper has been killed, with no need of a living agent.

Only the keeper can learn the job's exit code. A job that outlived it could finish unseen, be taken
to have failed, and be run again. So a shell waits for the end of the keeper's output. It takes
little memory, and whatever kills the keeper by its name leaves it alone.
"""

import subprocess
import sys
import time
from pathlib import Path

import msgspec

from wattlease.runner.folders import InstanceRecord, RankFolder
from wattlease.runner.instance import group_of
from wattlease.runner.ssh_guests import kill_guests

WAIT = 'read -r _ || exec "$PYTHON" -I -m "$MODULE" "$0" "$RECORD"'
"""A keeper that ends in good order prints a line."""
LOOK_S = 0.1


def appoint(folder: RankFolder, record: InstanceRecord) -> subprocess.Popen[bytes]:
    """The keeper's output must go to this process's input, and nobody else may keep that open."""
    described = msgspec.json.encode(record).decode()
    return subprocess.Popen(
        ["/bin/sh", "-c", WAIT, folder.folder],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        cwd="/",
        env={"PYTHON": sys.executable, "MODULE": __name__, "RECORD": described},
        start_new_session=True,
    )


def main() -> None:
    record = msgspec.json.decode(sys.argv[2], type=InstanceRecord)
    folder = RankFolder(Path(sys.argv[1]), Path(record.memory or sys.argv[1]))
    group = group_of(record, folder, server="")
    while not group.end():
        time.sleep(LOOK_S)
    kill_guests(folder.hosts)


if __name__ == "__main__":
    main()
