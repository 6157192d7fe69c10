"""The calls that a program makes."""

import math
import os
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import cached_property
from pathlib import Path

from wattlease.job import resuming
from wattlease.job.attendance import GangMember, Proposal
from wattlease.job.mailbox import FOLDER_VARIABLE, MAX_PROGRESS_S

REPORT_EVERY_S = 0.05

Maximum = Callable[[list[int]], Sequence[int]]


class Job:
    """This process's place in its job. Make one in each process that takes part in the steps.

    A server may have several, numbered by LOCAL_RANK and LOCAL_WORLD_SIZE as torchrun sets them.
    They share one checkpoint folder. `rank` and `size` count servers. If one of them would be
    left out of checkpoints, `RuntimeError` is raised in all.

    `maximum` is the program's own all-reduce: given a few integers on each rank, it returns the
    greatest of each. Without it a gang agrees over TCP through rank 0, which is slower when large.
    """

    def __init__(
        self, maximum: Maximum | None = None, environment: Mapping[str, str] = os.environ
    ) -> None:
        self.managed = FOLDER_VARIABLE in environment
        """Whether wattlease started this process."""
        self.rank = int(environment.get("WATTLEASE_RANK", 0))
        self.size = int(environment.get("WATTLEASE_SIZE", 1))
        self.hosts = tuple(environment.get("WATTLEASE_HOSTS", "localhost").split(","))
        self._environment = dict(environment)
        self._maximum = maximum
        self._member = GangMember(environment) if self.managed else None
        self._progress_s = resuming.at_start(environment).progress_s
        if self._member is not None:
            kept = self._member.mailbox.read_acknowledged()
            self._progress_s = max(self._progress_s, kept.progress_s)
        self._reported_at = -math.inf
        self._acknowledged = 0
        self._stood_by = False

    @cached_property
    def restore_folder(self) -> Path | None:
        """What this rank saved in the last acknowledged checkpoint; None if there is none.

        It is settled when it is first read, which waits for a checkpoint that is being stored.
        It raises `RuntimeError` if this server cannot tell which is the last, or has no copy.
        """
        if self._member is None:
            return resuming.at_start(self._environment).folder
        if self._member.seat.is_anothers():
            self._stood_by = True
            return resuming.of_the_worker(self._member, self._environment)
        point = resuming.newest(self._member, self._environment)
        self._progress_s = max(self._progress_s, point.progress_s)
        return point.folder

    def wait_for_gang(self) -> None:
        """Return once every rank is here. Call it before a rendezvous that can time out."""
        if self._member is None:
            return
        if self._stood_by:
            self._take_over(self._member)
        self._member.gather()

    def _take_over(self, member: GangMember) -> None:
        """This process was loaded while its predecessor still ran, and may have saved."""
        member.recall_predecessor()
        if resuming.newest(member, self._environment).folder != self.restore_folder:
            raise RuntimeError(f"its predecessor has saved a newer checkpoint. {resuming.ADVICE}")
        self._stood_by = False

    def safe_point(self, save: Callable[[Path], object] | None = None) -> None:
        """Pause or checkpoint here if any rank was asked to. Every rank calls it at each step.

        `save` writes this rank's state, into the new folder that it is given.
        It is called on all ranks or on none. An exception from it fails only that checkpoint.
        """
        if self._member is None:
            return
        if self._stood_by:
            self._take_over(self._member)
        if self._maximum is None:
            proposal = self._member.agree()
        else:
            proposal = Proposal(*map(int, self._maximum(list(self._member.proposal()))))
        self._member.check_moment(proposal)
        if proposal.pause or proposal.save or proposal.hold:
            self._member.attend(proposal, save, lambda: self._progress_s)

    def progress(self, work_s: float) -> None:
        """Say how much work is done since the job first began, in seconds at full speed."""
        if not 0 <= work_s <= MAX_PROGRESS_S:
            raise ValueError(f"progress must be 0 to {MAX_PROGRESS_S:g} seconds, not {work_s}")
        self._progress_s = float(work_s)
        if self._member is None:
            return
        self._member.status = replace(self._member.status, progress_s=self._progress_s)
        if time.monotonic() - self._reported_at >= REPORT_EVERY_S:
            self._reported_at = time.monotonic()
            self._member.report(waiting=False)

    @property
    def acknowledged(self) -> int:
        """The number of the newest checkpoint known to be safe on two stores; 0 if none is."""
        if self._member is not None:
            told = self._member.mailbox.read_orders().acknowledged
            self._acknowledged = max(self._acknowledged, told)
        return self._acknowledged

    def close(self) -> None:
        """Close the gang's sockets. Ending the process does the same."""
        if self._member is not None:
            self._member.close()
