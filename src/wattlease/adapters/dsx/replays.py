"""Knows an old order that comes under a new id or time, neither of which its signature covers."""

import sqlite3
from contextlib import closing
from pathlib import Path

from wattlease.adapters.dsx.messages import FlexCommand
from wattlease.adapters.dsx.settings import ReusePolicy
from wattlease.system.logs import Log

NAME = "signatures.sqlite"
REMEMBERED = 2_000_000
"""A message every 2 s for a month and a half, or one a minute for nearly four years."""


class ReplayGuard:
    def __init__(self, folder: Path, policy: ReusePolicy | None, log: Log) -> None:
        self._file, self._policy, self._log = folder / NAME, policy, log

    def admit(self, command: FlexCommand, changes: bool, loosens: bool) -> None:
        """Raises `ValueError` if it has an earlier message's signature, and would do too much."""
        policy = self._policy or ("obey" if command.signed.algorithm == "RS256" else "lower")
        too_much = changes if policy == "refuse" else loosens
        if policy != "obey" and self._is_reused(command) and too_much:
            raise ValueError("an earlier message had its signature: see dsx.reused_signatures")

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
