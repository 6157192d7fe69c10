"""One rank's part in its gang's pauses and checkpoints."""

import os
import shutil
import time
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import ClassVar, NamedTuple

from wattlease.job import hard_links, meeting
from wattlease.job.links import LinkRules
from wattlease.job.mailbox import (
    FOLDER_VARIABLE,
    FORMAT,
    MAX_CAUSE,
    MEMORY_VARIABLE,
    Mailbox,
    Orders,
    say,
)
from wattlease.job.seats import Seat, local_place
from wattlease.job.status_writer import StatusWriter
from wattlease.job.stuck_saves import STUCK_VARIABLE, ending_if_stuck, patience_s
from wattlease.job.wait_flag import WaitFlag

POLL_S = 0.05
ORPHANED_HOLD_S = 60.0
"""A rank that is held for a move when its folder is lost waits this long to be stopped."""
CALLED_OFF = 1 << 62
"""As `Proposal.extra`: this rank's agent has lifted its hold, so the move cannot happen."""
CONFERS = -1
"""As `Proposal.pause`, in place of 0: this rank knows the newer meetings, as before `save`.

An older copy of this package says 0, so the greatest is this only if every rank does.
"""
RESTARTED = "a process was started again during the save"

Save = Callable[[Path], object]
Work = Callable[[], float]
"""Gives the seconds of work that a save holds, once it has been made."""


class SaveRefusedError(Exception):
    """Its words are the whole cause. It has none if the fault is on another rank."""


class Proposal(NamedTuple):
    """What one rank has been asked for. The gang follows the greatest of each field."""

    pause: int
    save: int
    hold: int
    extra: int = 0
    """Carried along for the caller."""


def _lift_if_called_off(greatest: list[int]) -> list[int]:
    """A silent agent never lifts its own rank's hold."""
    wish = Proposal(*greatest)
    return list(wish._replace(hold=0)) if wish.extra == CALLED_OFF else greatest


class GangMember:
    """Agents hear of an order at different times, or never, so one rank's order binds them all."""

    _present: ClassVar["GangMember | None"] = None
    """A process has one place at the meeting. A program that tries again makes a new member."""

    def __init__(self, environment: Mapping[str, str], orphaned_s: float = ORPHANED_HOLD_S) -> None:
        if environment["WATTLEASE_FORMAT"] != str(FORMAT):
            raise RuntimeError(
                f"the agent speaks job format {environment['WATTLEASE_FORMAT']} and this copy of "
                f"wattlease.job speaks {FORMAT}: install the agent's release"
            )
        folder = environment[FOLDER_VARIABLE]
        self.mailbox = Mailbox(Path(folder), Path(environment.get(MEMORY_VARIABLE, folder)))
        self.links = LinkRules(environment)
        self.status = self.mailbox.read_earlier_status()
        self._steps = environment["WATTLEASE_PAUSE"] == "step"
        stated = environment.get(STUCK_VARIABLE)
        self._stuck_s = None if stated is None else float(stated)
        self._longest_save_s: float | None = None
        """Until the slowest rank had returned."""
        local_rank, local_size = place = local_place(environment)
        self.seat = Seat(self.mailbox.outbox, place)
        self._speaks = local_rank == 0
        """Of a server's processes, one keeps the status and the checkpoint's folder."""
        self._attempted = self.status.left
        self.confers = False
        """It has met a gang in which every rank knows the meetings that came after 0.5.0."""
        self.while_meeting: Callable[[], AbstractContextManager[None]] = nullcontext
        """Entered for each wait for the other ranks."""
        self._seated = False
        self._resumed: int | None = None
        self._held_in: int | None = None
        self._orphaned_s, self._most_orphaned_s = 0.0, orphaned_s
        self._held_for = self._orders_written = 0
        self._unmoved = False
        self._due = self.status
        self._writer = StatusWriter(
            self.mailbox, WaitFlag(self.mailbox.wait_flag) if self._steps else None
        )
        self._meeting: meeting.Meeting | None = None
        self._join = partial(
            meeting.join,
            environment["WATTLEASE_HOSTS"].split(",")[0],
            int(environment["WATTLEASE_MEETING_PORT"]),
            int(environment["WATTLEASE_TOKEN"]),
            int(environment["WATTLEASE_RANK"]) * local_size + local_rank,
            int(environment["WATTLEASE_SIZE"]) * local_size,
            _lift_if_called_off,
            environment.get("WATTLEASE_SECRET", ""),
        )

    def proposal(self) -> Proposal:
        self.seat.check()
        if not self._seated:
            self._seated = True
            self._void_unfinished_attempt()
        self._publish()
        orders = self.mailbox.read_orders()
        fresh = orders.save > self._attempted
        # An order that comes after the gang has left its checkpoint behind must not stop it.
        current = fresh or (orders.save == self._attempted and self._unmoved)
        self._held_for = orders.save if orders.hold else self._held_for
        return Proposal(
            pause=int(self._steps and self.mailbox.paused.exists()),
            save=orders.save if fresh else 0,
            hold=int(self._holds(orders.hold and current)),
            extra=self._resumed or 0,
        )

    def _void_unfinished_attempt(self) -> None:
        """No attempt begins without this process, so a folder that it finds is a predecessor's."""
        with suppress(OSError, ValueError):
            folders = filter(Path.is_dir, self.mailbox.outbox.glob("checkpoint-*"))
            numbers = (folder.name.removeprefix("checkpoint-") for folder in folders)
            if (begun := max(map(int, filter(str.isdecimal, numbers)))) > self._attempted:
                self.fail(begun, RESTARTED)

    def _holds(self, ordered: bool) -> bool:
        """An order that is lost with the whole folder has not been lifted."""
        if ordered:
            self._held_in, self._orphaned_s = _inode(self.mailbox.folder), 0.0
        elif self._held_in is not None:
            lost = self._orphaned_s or _inode(self.mailbox.folder) != self._held_in
            self._orphaned_s += POLL_S
            if not (lost and self._unmoved) or self._orphaned_s > self._most_orphaned_s:
                self._held_in = None
        return self._held_in is not None

    def _is_called_off(self) -> bool:
        """An order may come and go while this rank saves. Those that cannot be read say nothing."""
        heard = self._held_for == self._attempted or self._orders_written != self._orders_time()
        return heard and self._unmoved and not self.mailbox.read_orders(Orders(hold=True)).hold

    def _orders_time(self) -> int:
        with suppress(OSError):
            return self.mailbox.orders.stat().st_mtime_ns
        return 0

    def recall_predecessor(self) -> None:
        self.status = self.mailbox.read_earlier_status()
        self._attempted = self.status.left

    def resume_from(self, number: int) -> None:
        """The program goes on from this kept checkpoint, or with 0 from the rank's start."""
        self._resumed = number
        self.report(waiting=False)

    def check_moment(self, proposal: Proposal) -> None:
        """Agents hear of an acknowledgement at different times, so ranks compare what they got."""
        if self._resumed is not None and proposal.extra > self._resumed:
            raise RuntimeError("another rank has gone on from a newer checkpoint than this one")

    def agree(self, extra: int | None = None) -> Proposal:
        """The gang's wish. It waits for every rank, for any length of time."""
        own = self.proposal() if extra is None else self.proposal()._replace(extra=extra)
        if self._meeting is None:
            if GangMember._present is not None:
                GangMember._present._leave_meeting()
            self._meeting, GangMember._present = self._join(), self
        with self.while_meeting():
            wish = Proposal(*self._meeting.maximum(own._replace(pause=own.pause or CONFERS)))
        self.confers |= wish.pause == CONFERS and not isinstance(self._meeting, meeting.Alone)
        return wish._replace(pause=max(wish.pause, 0))

    def _leave_meeting(self) -> None:
        if self._meeting is not None:
            self._meeting.close()
        self._meeting = None

    def on_any_rank(self, true_here: bool) -> bool:
        return bool(self.agree(extra=true_here).extra)

    def gather(self) -> None:
        while self.agree().pause:
            self.report(waiting=True)
            time.sleep(POLL_S)
        self.report(waiting=False)

    def attend(self, proposal: Proposal, save: Save | None, progress_s: Work) -> None:
        """Stay at this point of the work until no rank has a reason to."""
        while proposal.pause or proposal.save or proposal.hold:
            if proposal.save and not proposal.pause:
                self.report(waiting=False)
                self._attempt(proposal.save, save, progress_s)
            else:
                self.report(waiting=True)
                time.sleep(POLL_S)
            proposal = self.agree(CALLED_OFF if self._is_called_off() else None)
        self._unmoved = False
        self.status = replace(self.status, left=self._attempted)
        self.report(waiting=False)

    def report(self, waiting: bool) -> None:
        held = self._attempted if waiting and self._unmoved else 0
        self.status = replace(self.status, waiting=waiting, held=held)
        self._due = self.status
        self._publish()

    def _publish(self) -> None:
        if self._speaks and not self.seat.is_anothers():
            self._writer.publish(self._due)

    def close(self) -> None:
        self._leave_meeting()
        self.seat.leave()

    def fail(self, number: int, cause: str) -> None:
        """Answer an order to save with "no"."""
        self._attempted, self._unmoved = number, False  # There is nothing to hold for.
        if self._speaks:
            shutil.rmtree(self.mailbox.checkpoint(number), ignore_errors=True)
        self._report_failure(number, cause)
        if cause:
            say(f"checkpoint-{number} failed: {self.status.cause}")

    def _report_failure(self, number: int, cause: str) -> None:
        cause = cause[:MAX_CAUSE].encode(errors="replace").decode()  # It may name any file.
        self.status = replace(self.status, failed=number, cause=cause)
        self.report(waiting=False)

    def discard_checkpoints(self, before: int) -> None:
        """An attempt that was given up while it was being written is still in the outbox."""
        for path in self.mailbox.outbox.glob("checkpoint-*") if self._speaks else ():
            if path != self.mailbox.checkpoint(before):
                shutil.rmtree(path, ignore_errors=True)

    def _attempt(self, number: int, save: Save | None, progress_s: Work) -> None:
        folder = self.mailbox.checkpoint(number)
        unready = _failure(partial(self._make_ready, number))
        self._attempted, self._unmoved, self._orders_written = number, True, self._orders_time()
        if self.confers and self.on_any_rank(bool(unready)):
            self.fail(number, unready)
            return
        # Even if it is unready, since the other ranks may wait for this one inside `save`.
        began = time.monotonic()
        raised = _failure(partial(_write, folder, save))
        cause = unready or raised
        stuck_s = patience_s(self._longest_save_s) if self._stuck_s is None else self._stuck_s
        tell_agent = partial(self._report_failure, number, cause)
        with ending_if_stuck(cause, tell_agent, stuck_s, self.mailbox.read_share):
            failed = self.on_any_rank(bool(cause))
        if not failed:
            self._longest_save_s = max(self._longest_save_s or 0.0, time.monotonic() - began)
        if self._speaks and not failed:
            cause = _failure(partial(self.links.make_portable, folder))
            cause = cause or _failure(partial(hard_links.detach, folder))
            if not self.seat.is_intact():  # What `save` wrote before that is missing.
                cause = "the rank's folder was lost during the save"
        if failed or cause:
            self.fail(number, cause)
        else:
            size = _bytes_in(folder) if self._speaks and self._resumed is not None else 0
            self.status = replace(
                self.status, saved=number, saved_progress_s=progress_s(), saved_bytes=size
            )
            self.report(waiting=False)

    def _make_ready(self, number: int) -> None:
        """Make the attempt's folder. Raises if the attempt is known to fail."""
        if number <= self._attempted:  # Another rank was started again before it heard of it.
            raise SaveRefusedError(RESTARTED)
        self.seat.renew()
        self.discard_checkpoints(before=number)
        self.mailbox.checkpoint(number).mkdir(exist_ok=True)  # A server's processes share it.
        # A process that is alone may as well try, since nobody waits for it in a collective.
        if self.confers and self._speaks:
            free = shutil.disk_usage(self.mailbox.outbox).free
            if free < (needed := self.status.saved_bytes or _bytes_in(self.mailbox.restore)):
                raise SaveRefusedError(
                    f"the server's disk is full: it has {free} bytes free, and {needed} are needed"
                )


def _inode(path: Path) -> int:
    with suppress(OSError):
        return path.stat().st_ino
    return 0


def _bytes_in(folder: Path) -> int:
    total = 1
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(OSError):
                total += 512 * os.lstat(os.path.join(parent, name)).st_blocks
    return total


def _write(folder: Path, save: Save | None) -> None:
    if save is None:
        raise ValueError("the program gives `safe_point` no `save`")
    save(folder)


def _failure(work: Callable[[], None]) -> str:
    """The job needs no checkpoint to run, so no error in one may end it.

    On a full disk PyTorch raises `RuntimeError`, and its distributed checkpoints a `BaseException`.
    """
    try:
        work()
    except (KeyboardInterrupt, SystemExit):
        raise
    except SaveRefusedError as error:
        return str(error)
    except BaseException as error:
        return f"{type(error).__name__}: {error}"
    return ""
