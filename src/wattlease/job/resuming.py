"""Where a process begins. Its launcher may have started it again long after the rank's start."""

import time
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from wattlease.job.attendance import POLL_S, GangMember
from wattlease.job.mailbox import Orders

VERDICT_PATIENCE_S = 600.0
"""The leader's patience with a save."""
ADVICE = "Exit with an error, and the job goes on from its last checkpoint"
NO_COPY = f"this server has no copy of the job's last checkpoint. {ADVICE}"


class Beginning(NamedTuple):
    folder: Path | None
    progress_s: float


def at_start(environment: Mapping[str, str]) -> Beginning:
    restore = environment.get("WATTLEASE_RESTORE")
    progress_s = float(environment.get("WATTLEASE_PROGRESS_S", 0))
    return Beginning(Path(restore) if restore else None, progress_s)


def newest(member: GangMember, environment: Mapping[str, str]) -> Beginning:
    """The last acknowledged checkpoint.

    Raises `RuntimeError` unless this server can prove which one that is, and has a copy of it.
    """
    mailbox, first = member.mailbox, at_start(environment)
    number, kept = _await_verdict(member), mailbox.read_acknowledged()
    # An agent of 0.3.0 does not say from which checkpoint it started the rank.
    guess = number if first.folder and number != member.status.saved else 0
    if max(number, kept.number) <= int(environment.get("WATTLEASE_CHECKPOINT", guess)):
        if not (first.folder or mailbox.outbox).is_dir():
            raise RuntimeError(NO_COPY)
        member.resume_from(0)
        return first
    if kept.number < number or not mailbox.kept(kept.number).is_dir():
        raise RuntimeError(NO_COPY)
    member.status = replace(member.status, resumed=kept.number)
    member.resume_from(kept.number)
    return Beginning(mailbox.kept(kept.number), kept.progress_s)


def of_the_worker(member: GangMember, environment: Mapping[str, str]) -> Path | None:
    """For a process that only stands by: what the one that takes the steps was given."""
    number = member.status.resumed
    return member.mailbox.kept(number) if number else at_start(environment).folder


def _await_verdict(member: GangMember) -> int:
    """The newest checkpoint in the log. One that is being stored may get there at any moment."""
    mailbox, saved = member.mailbox, member.status.saved
    for _ in range(int(VERDICT_PATIENCE_S / POLL_S)):
        # Orders that are lost have not been lifted, and say nothing of the last save.
        unread = Orders(save=saved, acknowledged=mailbox.read_acknowledged().number)
        orders = mailbox.read_orders(unread)
        if not orders.acknowledged < orders.save == saved:
            return orders.acknowledged
        if orders is unread:
            break
        member.report(waiting=True)
        time.sleep(POLL_S)
    raise RuntimeError(f"this server has not heard whether its last save counts. {ADVICE}")
