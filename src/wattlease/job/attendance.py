"""One rank's part in its gang's pauses and checkpoints."""

import shutil
import sys
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from wattlease.job import meeting
from wattlease.job.mailbox import FOLDER_VARIABLE, FORMAT, Mailbox, RankStatus

POLL_S = 0.05


class Proposal(NamedTuple):
    """What one rank has been asked for. The gang follows the greatest of each field."""

    pause: int
    save: int
    hold: int
    extra: int = 0
    """Carried along for the caller."""


class GangMember:
    """Agents hear of an order at different times, or never, so one rank's order binds them all."""

    def __init__(self, environment: Mapping[str, str]) -> None:
        if environment["WATTLEASE_FORMAT"] != str(FORMAT):
            raise RuntimeError(
                f"the agent speaks job format {environment['WATTLEASE_FORMAT']} and this copy of "
                f"wattlease.job speaks {FORMAT}: install the agent's release"
            )
        self.mailbox = Mailbox(Path(environment[FOLDER_VARIABLE]))
        self.status = RankStatus()
        self._steps = environment["WATTLEASE_PAUSE"] == "step"
        local_rank = int(environment.get("LOCAL_RANK", 0))
        local_size = int(environment.get("LOCAL_WORLD_SIZE", 1))
        self._speaks = local_rank == 0
        """Of a server's processes, one keeps the status and the checkpoint's folder."""
        self._attempted = 0
        self._unmoved = False
        self._published = self.status
        self._meeting = meeting.join(
            environment["WATTLEASE_HOSTS"].split(",")[0],
            int(environment["WATTLEASE_MEETING_PORT"]),
            int(environment["WATTLEASE_TOKEN"]),
            int(environment["WATTLEASE_RANK"]) * local_size + local_rank,
            int(environment["WATTLEASE_SIZE"]) * local_size,
        )

    def proposal(self) -> Proposal:
        orders = self.mailbox.read_orders()
        fresh = orders.save > self._attempted
        # An order that comes after the gang has left its checkpoint behind must not stop it.
        current = fresh or (orders.save == self._attempted and self._unmoved)
        return Proposal(
            pause=int(self._steps and self.mailbox.paused.exists()),
            save=orders.save if fresh else 0,
            hold=int(orders.hold and current),
        )

    def agree(self, extra: int = 0) -> Proposal:
        """The gang's wish. It waits for every rank, for any length of time."""
        return Proposal(*self._meeting.maximum(self.proposal()._replace(extra=extra)))

    def on_any_rank(self, true_here: bool) -> bool:
        return bool(self.agree(extra=true_here).extra)

    def gather(self) -> None:
        while self.agree().pause:
            self.report(waiting=True)
            time.sleep(POLL_S)
        self.report(waiting=False)

    def attend(
        self, proposal: Proposal, save: Callable[[Path], object] | None, progress_s: float
    ) -> None:
        """Stay at this point of the work until no rank has a reason to."""
        while proposal.pause or proposal.save or proposal.hold:
            if proposal.save and not proposal.pause:
                self.report(waiting=False)
                self._attempt(proposal.save, save, progress_s)
            else:
                self.report(waiting=True)
                time.sleep(POLL_S)
            proposal = self.agree()
        self._unmoved = False
        self.report(waiting=False)

    def report(self, waiting: bool) -> None:
        held = self._attempted if waiting and self._unmoved else 0
        self.status = replace(self.status, waiting=waiting, held=held)
        if self._speaks and self.status != self._published:
            with suppress(OSError):  # A full disk must not kill the job. The next call tries again.
                self.mailbox.write_status(self.status)
                self._published = self.status

    def close(self) -> None:
        self._meeting.close()

    def _attempt(
        self, number: int, save: Callable[[Path], object] | None, progress_s: float
    ) -> None:
        folder = self.mailbox.checkpoint(number)
        if self._speaks:
            shutil.rmtree(self.mailbox.checkpoint(self._attempted), ignore_errors=True)
        self._attempted, self._unmoved = number, True
        if not self.on_any_rank(save is None or not _written(folder, save)):
            self.status = replace(self.status, saved=number, saved_progress_s=progress_s)
            self.report(waiting=False)
            return
        self._unmoved = False  # There is nothing to hold for.
        if self._speaks:
            shutil.rmtree(folder, ignore_errors=True)


def _written(folder: Path, save: Callable[[Path], object]) -> bool:
    try:
        folder.mkdir(exist_ok=True)
        save(folder)
    except OSError as error:
        print(f"wattlease: {folder.name} failed: {error}", file=sys.stderr, flush=True)
        return False
    return True
