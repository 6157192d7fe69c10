"""A store's fences and papers, in SQLite. The damaged are dropped, to be sent again."""

import os
import shutil
import sqlite3
import zlib
from collections.abc import Mapping
from pathlib import Path
from tempfile import TemporaryDirectory

from wattlease.model.copies import Fence
from wattlease.system.logs import Log

HISTORY_ROW = 0
"""No job has this number. In place of a token, its row names the history of the other rows."""

_NOT_DAMAGE = ("SQLITE_IOERR", "SQLITE_FULL", "SQLITE_CANTOPEN", "SQLITE_BUSY", "SQLITE_PERM")


def _checksum(*row: object) -> int:
    return zlib.crc32(repr(row).encode())


class FenceFile:
    """SQLite has no checksums. Ours have a table of their own, so that 0.3.0 can read the file."""

    def __init__(self, folder: Path, log: Log) -> None:
        self._log = log
        if not os.statvfs(folder).f_flag & os.ST_RDONLY:
            self._open_or_reset(folder)
            return
        # SQLite must write to read its journal, so it gets a copy. Nothing may be saved to that.
        with TemporaryDirectory() as copy:
            for part in folder.glob("fences.db*"):
                shutil.copy(part, copy)
            self._open_or_reset(Path(copy))
            self._database.execute("PRAGMA query_only = ON")

    def _open_or_reset(self, folder: Path) -> None:
        try:
            self._open(folder / "fences.db")
        except (sqlite3.Error, UnicodeError, MemoryError) as error:
            if getattr(error, "sqlite_errorname", "").startswith(_NOT_DAMAGE):
                raise
            self._log("fences_damaged", error=str(error))
            for part in folder.glob("fences.db*"):
                part.unlink()
            self._open(folder / "fences.db")

    def close(self) -> None:
        self._database.close()

    def history(self) -> int:
        rows = self._database.execute("SELECT token FROM fences WHERE job = ?", (HISTORY_ROW,))
        return int((rows.fetchone() or (0,))[0])

    def fences(self) -> list[Fence]:
        rows = self._database.execute("SELECT * FROM fences WHERE job != ?", (HISTORY_ROW,))
        return [Fence(*row) for row in rows]

    def save(self, fences: list[Fence], ended: list[int], history: int) -> bool:
        rows = [(fence.job, fence.token, fence.number) for fence in fences]
        try:
            with self._database as database:
                if history != self.history():
                    database.execute("DELETE FROM fences")
                    database.execute("DELETE FROM checksums")
                    rows.append((HISTORY_ROW, history, 0))
                database.executemany("REPLACE INTO fences VALUES (?, ?, ?)", rows)
                sums = [(row[0], _checksum(*row)) for row in rows]
                database.executemany("REPLACE INTO checksums VALUES (?, ?)", sums)
                gone = [(job,) for job in ended]
                database.executemany("DELETE FROM fences WHERE job = ?", gone)
                database.executemany("DELETE FROM checksums WHERE job = ?", gone)
        except sqlite3.Error as error:
            self._log.rarely("fences_not_saved", error=str(error))
            return False
        return True

    def forget_history(self) -> bool:
        return self.save([], [HISTORY_ROW], self.history())

    def papers(self) -> dict[int, bytes]:
        rows = self._database.execute("SELECT job, CAST(text AS BLOB), sum FROM papers")
        return {job: text for job, text, checksum in rows if checksum == _checksum(job, text)}

    def save_papers(self, papers: Mapping[int, bytes | None]) -> bool:
        rows = [(job, it, _checksum(job, it)) for job, it in papers.items() if it is not None]
        try:
            with self._database as database:
                database.executemany("DELETE FROM papers WHERE job = ?", [(job,) for job in papers])
                database.executemany("INSERT INTO papers VALUES (?, ?, ?)", rows)
        except sqlite3.Error as error:
            self._log.rarely("papers_not_saved", error=str(error))
            return False
        return True

    def _open(self, path: Path) -> None:
        database = self._database = sqlite3.connect(path, check_same_thread=False)
        try:
            database.create_function("checksum", 3, _checksum)
            database.executescript(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;"
                "PRAGMA synchronous = FULL;"
                "CREATE TABLE IF NOT EXISTS fences (job INTEGER PRIMARY KEY, token, number);"
                "CREATE TABLE IF NOT EXISTS papers (job INTEGER PRIMARY KEY, text, sum);"
            )
            if (found := database.execute("PRAGMA integrity_check").fetchone()[0]) != "ok":
                raise sqlite3.DatabaseError(found)
            self._drop_wrong_rows()
            self.papers()
        except BaseException:
            database.close()
            raise

    def _drop_wrong_rows(self) -> None:
        database = self._database
        if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'checksums'").fetchone():
            database.executescript(
                "BEGIN; CREATE TABLE checksums (job INTEGER PRIMARY KEY, sum);"
                "INSERT INTO checksums SELECT job, checksum(job, token, number) FROM fences; COMMIT"
            )
        with database:
            wrong = database.execute(
                "DELETE FROM fences WHERE checksum(job, token, number)"
                " IS NOT (SELECT sum FROM checksums WHERE checksums.job = fences.job)"
            ).rowcount
        if wrong:
            self._log("fences_damaged", error=f"{wrong} do not match their checksums")
