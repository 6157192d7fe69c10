"""The variables that a rank starts with: a login's, and ours. None comes from the agent's own."""

import os
import re
import time
import zlib
from contextlib import suppress
from pathlib import Path

from wattlease.job.links import BEGAN_VARIABLE
from wattlease.job.mailbox import FOLDER_VARIABLE, FORMAT, MEMORY_VARIABLE
from wattlease.model.tasks import Start
from wattlease.runner.folders import Launch, RankFolder
from wattlease.runner.settings import JobSettings

SITE_VARIABLES = Path("/etc/environment")
"""What PAM gives to every login, such as a proxy or a longer `PATH`."""
_ASSIGNMENT = re.compile(r"""^[ \t]*(?:export )?(\w+)=["']?([^#\n]*?)["']?[ \t]*(?:#|$)""", re.M)


def gang_port(start: Start, settings: JobSettings) -> int:
    """The first of two ports. Every rank works out the same, and a new instance gets others."""
    pairs = (settings.last_port - settings.first_port + 1) // 2
    return settings.first_port + 2 * ((zlib.crc32(start.job_id.encode()) + start.token) % pairs)


def _home(launch: Launch, work: Path) -> str:
    """An owner's home that is not mounted must fail her writes, as it would in a shell.

    The working folder is deleted, so it stands in only for an account that has no home at all.
    """
    home = launch.account.home
    return home if home and (launch.start.spec.user or os.access(home, os.W_OK)) else str(work)


def _site_variables() -> dict[str, str]:
    with suppress(FileNotFoundError, PermissionError):
        return dict(_ASSIGNMENT.findall(os.fsdecode(SITE_VARIABLES.read_bytes())))
    return {}


def job_environment(launch: Launch, folder: RankFolder, work: Path) -> dict[str, str]:
    start = launch.start
    usual = {
        "PATH": "/usr/local/bin:/usr/bin:/bin",
        "LANG": "C.UTF-8",
        **_site_variables(),
        "HOME": _home(launch, work),
        "USER": launch.account.name,
        "LOGNAME": launch.account.name,
        "SHELL": launch.account.shell,
        "PWD": str(work),
        # The names that torch.distributed and its like look for.
        "RANK": str(start.rank),
        "WORLD_SIZE": str(len(start.hosts)),
        "MASTER_ADDR": start.hosts[0],
        "MASTER_PORT": str(launch.port),
    }
    restored = start.shard is not None and start.spec.checkpoint == "api"
    ours = {
        FOLDER_VARIABLE: str(folder.folder),
        MEMORY_VARIABLE: str(folder.memory),
        BEGAN_VARIABLE: str(int(time.time()) - 1),  # Files' times are coarse.
        "WATTLEASE_FORMAT": str(FORMAT),
        "WATTLEASE_JOB": start.job_id,
        "WATTLEASE_TOKEN": str(start.token),
        "WATTLEASE_SECRET": start.secret,
        "WATTLEASE_RANK": str(start.rank),
        "WATTLEASE_SIZE": str(len(start.hosts)),
        "WATTLEASE_HOSTS": ",".join(start.hosts),
        "WATTLEASE_PORT": str(launch.port),
        "WATTLEASE_MEETING_PORT": str(launch.port + 1),
        "WATTLEASE_PAUSE": start.spec.pause,
        "WATTLEASE_CHECKPOINT": str(start.number),
        "WATTLEASE_PROGRESS_S": repr(start.progress_s),
        "WATTLEASE_RESTORE": str(folder.restore) if restored else "",
    }
    return usual | start.spec.env | ours
