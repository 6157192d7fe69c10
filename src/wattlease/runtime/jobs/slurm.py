"""A Slurm job's processes on this server. Slurm owns them: we only freeze and thaw."""

import re

from wattlease.runtime.jobs import procfs
from wattlease.runtime.jobs.groups import SignalledGroup
from wattlease.runtime.jobs.procfs import Process

PREFIX = "slurm:"
STEP_DAEMON = "slurmstepd"


class SlurmJob(SignalledGroup):
    """Everything below the job's step daemons, which stay awake to answer Slurm.

    It uses signals, as Slurm's own suspend does: moving a process to a cgroup of ours would take
    it out of Slurm's limits and accounts.
    """

    def __init__(self, external: str, node: str) -> None:
        super().__init__()
        if not re.fullmatch(rf"{PREFIX}\d+", external):
            raise ValueError(f"{external!r} is not of the form {PREFIX}JOBID")
        self._id = external.removeprefix(PREFIX)
        self._node = node

    def alive(self) -> bool:
        """Between two steps a job has no process here, so only Slurm can say that it is over."""
        return True

    def members(self) -> list[Process]:
        table = procfs.everything()
        found = []
        for step in filter(self._is_step_daemon, table):
            below = procfs.descendants([step.pid], table)
            # Several slurmd can share a host. The daemon's own environment does not name its node.
            if any(map(self._is_on_our_node, below)):
                found += below
        for daemon in filter(self._has_left_its_step, table):
            found += [daemon, *procfs.descendants([daemon.pid], table)]
        return found

    def freeze(self) -> bool:
        self._stopped = []  # An srun on another server can start a new step here at any time.
        return super().freeze()

    def end(self) -> bool:
        return True

    def _is_step_daemon(self, process: Process) -> bool:
        title = f"{STEP_DAEMON}: [{self._id}."
        return process.name == STEP_DAEMON and procfs.title(process.pid).startswith(title)

    def _is_on_our_node(self, process: Process) -> bool:
        return procfs.has_variable(process.pid, "SLURMD_NODENAME", self._node)

    def _has_left_its_step(self, process: Process) -> bool:
        return (
            process.parent == 1
            and process.name != STEP_DAEMON
            and procfs.has_variable(process.pid, "SLURM_JOB_ID", self._id)
            and self._is_on_our_node(process)
        )
