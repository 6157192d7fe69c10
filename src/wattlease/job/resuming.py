"""Where a process begins. Its launcher may have started it again long after the rank's start."""

import time
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from wattlease.job.attendance import POLL_S, GangMember

VERDICT_PATIENCE_S = 600.0
"""The leader's patience with a save. After that, one that is behind it is refused by the agent."""


class Beginning(NamedTuple):
    folder: Path | None
    progress_s: float


def at_start(environment: Mapping[str, str]) -> Beginning:
    restore = environment.get("WATTLEASE_RESTORE")
    progress_s = float(environment.get("WATTLEASE_PROGRESS_S", 0))
    return Beginning(Path(restore) if restore else None, progress_s)


def newest(member: GangMember, environment: Mapping[str, str]) -> Beginning:
    """The last acknowledged checkpoint. Raises `RuntimeError` if this server has no copy of it."""
    _await_verdict(member)
    mailbox, first = member.mailbox, at_start(environment)
    number, kept = mailbox.read_orders().acknowledged, mailbox.read_acknowledged()
    # An agent of 0.3.0 does not say from which checkpoint it started the rank.
    guess = number if first.folder and number != member.status.saved else 0
    if max(number, kept.number) <= int(environment.get("WATTLEASE_CHECKPOINT", guess)):
        member.resume_from(0)
        return first
    if kept.number < number or not mailbox.kept(kept.number).is_dir():
        raise RuntimeError(
            "this server has no copy of the job's last checkpoint. "
            "Exit with an error, and the job goes on from that checkpoint"
        )
    member.status = replace(member.status, resumed=kept.number)
    member.resume_from(kept.number)
    return Beginning(mailbox.kept(kept.number), kept.progress_s)


def _await_verdict(member: GangMember) -> None:
    """A checkpoint that is being stored may be acknowledged at any moment."""
    for _ in range(int(VERDICT_PATIENCE_S / POLL_S)):
        orders = member.mailbox.read_orders()
        if not orders.acknowledged < orders.save == member.status.saved:
            return
        member.report(waiting=True)
        time.sleep(POLL_S)
