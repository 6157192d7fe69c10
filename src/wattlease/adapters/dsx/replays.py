"""Knows an old order that comes under a new id or time, neither of which its signature covers."""

import sqlite3
from collections.abc import Mapping
from contextlib import closing
from pathlib import Path

from wattlease.adapters.dsx.messages import FlexCommand
from wattlease.adapters.dsx.settings import ReusePolicy
from wattlease.adapters.dsx.timeline import FeedTimeline, LoadTarget, is_looser, no_looser
from wattlease.system.logs import Log

NAME = "signatures.sqlite"
REUSED = "an earlier message had its signature: see dsx.reused_signatures"
REMEMBERED = 2_000_000
"""A message every 2 s for a month and a half, or one a minute for nearly four years."""


class ReplayGuard:
    def __init__(self, folder: Path, policy: ReusePolicy, log: Log) -> None:
        self._file, self._policy, self._log = folder / NAME, policy, log

    def admitted(
        self, command: FlexCommand, timelines: Mapping[str, FeedTimeline], now_s: float
    ) -> dict[str, FeedTimeline]:
        """The timelines that a message changes, by tag. Raises `ValueError` if it is refused.

        Under `lower`, one with an earlier message's signature is taken where it raises no limit.
        To refuse it whole would lose an honest cut that overlaps a deeper one still to come.
        """
        changed = _changed(timelines, {tag: command.for_feed(tag) for tag in timelines}, now_s)
        if self._policy == "obey" or not self._is_reused(command) or not changed:
            return changed
        if self._policy == "refuse":
            raise ValueError(REUSED)
        looser = [tag for tag, new in changed.items() if is_looser(new, timelines[tag], now_s)]
        cuts = {tag: no_looser(changed.pop(tag), timelines[tag], now_s) for tag in looser}
        if not (changed := changed | _changed(timelines, cuts, now_s)):
            raise ValueError(REUSED)
        if looser:
            self._log("raise_refused", id=command.origin.id, feeds=looser, why=REUSED)
        return changed

    def _is_reused(self, command: FlexCommand) -> bool:
        fingerprint, origin = command.signed.fingerprint, command.origin
        message = origin.id.bytes + origin.time_us.to_bytes(8)
        try:
            with closing(sqlite3.connect(self._file, timeout=0)) as file, file:
                file.execute("CREATE TABLE IF NOT EXISTS seen (signature PRIMARY KEY, message)")
                file.execute("INSERT OR IGNORE INTO seen VALUES (?, ?)", (fingerprint, message))
                file.execute("DELETE FROM seen WHERE rowid < last_insert_rowid() - ?", [REMEMBERED])
                first = file.execute("SELECT message FROM seen WHERE signature = ?", [fingerprint])
                return bool(first.fetchone() != (message,))
        except sqlite3.Error as error:  # A bad disk must not keep a target from being obeyed.
            self._log.rarely("signatures_not_checked", file=self._file, why=str(error))
            return False


def _changed(
    timelines: Mapping[str, FeedTimeline], targets: Mapping[str, list[LoadTarget]], now_s: float
) -> dict[str, FeedTimeline]:
    taken = {tag: timelines[tag].taking(new, now_s) for tag, new in targets.items()}
    return {tag: timeline for tag, timeline in taken.items() if timeline is not timelines[tag]}
