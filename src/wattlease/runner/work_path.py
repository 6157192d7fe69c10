"""One path for a job's working folder, in every instance and on every server.

Programs record full paths in what they save. Lightning, for one, takes a checkpoint that names
another folder for some other run's, and never replaces it.
"""

import os
import re
from contextlib import suppress
from pathlib import Path

from wattlease.job.mailbox import say
from wattlease.runner.shared_memory import CLONE_NEWNS, MS_BIND, mount, own_mounts

WORK_PATH = Path("/run/wattlease-work")
"""Empty on the server itself. Each rank sees its own folder there."""
_WORK_PATHS = re.compile(rb"%s|/ranks/\d+-\d+/work" % re.escape(bytes(WORK_PATH)))
CHUNK_BYTES = 1 << 20
OVERLAP_BYTES = 64
"""Chunks share more than the longest match, so that none is cut in two."""


def mount_at_fixed_path(work: Path) -> Path:
    """Gives the path to use: the folder's own, where this process may not make mounts."""
    with suppress(OSError):
        WORK_PATH.mkdir(0o755, exist_ok=True)
        if own_mounts(CLONE_NEWNS) and mount(str(work), str(WORK_PATH), MS_BIND):
            return WORK_PATH
    say(f"its working folder cannot be mounted at {WORK_PATH}, so its path changes if it moves")
    return work


def why_tied(saved: Path) -> str:
    """Why the program may depend on the path of its working folder, where that is not fixed.

    `saved` holds the files that it has saved. Nothing is read where the path is fixed.
    """
    if Path.cwd() == WORK_PATH.resolve():
        return ""
    for parent, _, names in os.walk(saved):
        for path in filter(_names_a_working_folder, (Path(parent, name) for name in names)):
            name = str(path.relative_to(saved))
            return f"{name!r} holds its working folder's path, which this server cannot keep fixed"
    return ""


def _names_a_working_folder(path: Path) -> bool:
    if path.is_symlink() or not path.is_file():
        return False
    with suppress(OSError), path.open("rb") as file:
        tail = b""
        while chunk := file.read(CHUNK_BYTES):
            if _WORK_PATHS.search(tail + chunk):
                return True
            tail = chunk[-OVERLAP_BYTES:]
    return False
