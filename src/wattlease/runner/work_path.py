"""One path for a job's working folder, in every instance and on every server.

Programs record full paths in what they save. Lightning, for one, takes a checkpoint that names
another folder for some other run's, and never replaces it.
"""

from contextlib import suppress
from pathlib import Path

from wattlease.job.mailbox import say
from wattlease.runner.shared_memory import CLONE_NEWNS, MS_BIND, mount, own_mounts

WORK_PATH = Path("/run/wattlease-work")
"""Empty on the server itself. Each rank sees its own folder there."""


def mount_at_fixed_path(work: Path) -> Path:
    """Gives the path to use: the folder's own, where this process may not make mounts."""
    with suppress(OSError):
        WORK_PATH.mkdir(0o755, exist_ok=True)
        if own_mounts(CLONE_NEWNS) and mount(str(work), str(WORK_PATH), MS_BIND):
            return WORK_PATH
    say(f"its working folder cannot be mounted at {WORK_PATH}, so its path changes if it moves")
    return work
