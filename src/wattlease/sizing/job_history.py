"""A site's past jobs: when each ran, where, and on what terms."""

import re
import zlib
from array import array
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import tzinfo
from functools import lru_cache
from itertools import combinations_with_replacement, islice
from math import inf
from operator import itemgetter
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from wattlease.adapters.common.rules import Rule
from wattlease.adapters.slurm.parts import NO_ACCOUNT
from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.adapters.slurm.rules import JobRules, slurm_settings
from wattlease.config.sitefile.document import SiteFileError
from wattlease.control.arrays import Floats, Ints
from wattlease.model.hosts import expand
from wattlease.model.jobs import MOST_WEIGHT
from wattlease.model.names import check_label, composed
from wattlease.model.site import Site
from wattlease.model.teams import DEFAULT_TEAM
from wattlease.sizing.job_file import FREE_TEXT, HEADINGS, JobSheet, open_sheet
from wattlease.sizing.job_times import NO_TIME, elapsed_s, moment_s
from wattlease.sizing.runaways import JobLengths

NO_NODES = "None assigned"
NOT_COUNTED = ": steps, with ids such as 12.0, and rows with no start do not count"
REMEMBERED = 1 << 16
"""So many lists of servers, and so many sets of terms, are each worked out only once."""
MOST_READINGS = 500
"""Of a row that has too many cells, no more than this many ways to join them are tried."""


class PastTerms(NamedTuple):
    team: str
    rule: Rule
    checkpoint_gb: float | None
    """None if it could not be parked."""


class _PastJob(NamedTuple):
    id: str
    submit_s: float
    start_s: float
    end_s: float
    has_ended: bool
    """If not, `end_s` is infinite, or else as far as it had come when the file was made."""
    servers: str | int
    cpus: int
    terms: PastTerms


@dataclass(frozen=True)
class JobHistory:
    """Each array has one element for each job that ran, in the order in which they started."""

    start_s: Floats
    end_s: Floats
    """Infinite if it was still running."""
    servers: NDArray[np.object_]
    """Their names, as in `gpu[1-4]`, or else for every job only how many."""
    cpus: Ints
    terms: NDArray[np.object_]
    span_s: tuple[float, float]
    """The time for which the file seems to have every job.

    `sacct` lists the jobs that ran in the time asked for. So before the first end, and after the
    last submission, the file has only the few long jobs that reach into that time.
    """
    unknown_servers: tuple[str, ...] = ()
    """Some of the names that the site file lacks."""
    notes: tuple[str, ...] = ()
    """On jobs whose length is hard to believe."""

    def running_at_any(self, moments_s: Floats) -> "JobHistory":
        """`moments_s` are in order."""
        rows = moments_s.searchsorted(self.start_s) < moments_s.searchsorted(self.end_s)
        arrays = "start_s", "end_s", "servers", "cpus", "terms"
        return replace(self, **{name: getattr(self, name)[rows] for name in arrays})


def read_history(
    path: Path, file: BinaryIO, site: Site, zone: tzinfo, keep_runaways: bool = False
) -> JobHistory:
    """`zone` is that of the times that name none. A `ValueError` gives the line and the cause."""
    try:
        sheet = open_sheet(path, file)
        reader = _RowReader(sheet, site, zone)
        # In a list that no scheduler wrote, whoever left an end empty meant it.
        by_scheduler = not {"id", "names"}.isdisjoint(sheet.columns)
        history = _gathered(reader.jobs(path), keep_runaways or not by_scheduler)
    except (OSError, EOFError, zlib.error) as error:
        raise SiteFileError(path, None, f"cannot be read: {error}") from error
    unknown = tuple(sorted(reader.unknown_servers))
    if not len(history.start_s):
        but = f" on the site's servers: the site file has no {unknown[0]!r}" if unknown else ""
        raise SiteFileError(path, None, f"has no job that ran{but or NOT_COUNTED}")
    return replace(history, unknown_servers=unknown)


def _gathered(jobs: Iterator[_PastJob], keep_runaways: bool) -> JobHistory:
    """Exports that were joined list a job twice, and the earlier may not know its end."""
    numbers, ends_s, servers, terms = array("d"), array("d"), [], []
    ids: list[str] = []
    ended: list[bool] = []
    rows: dict[tuple[str, float, str | int], int] = {}
    for job in jobs:
        row = rows.setdefault((job.id, job.start_s, job.servers), len(ends_s))
        # Tasks with one id that only count their servers are told apart by their ends alone.
        if (
            job.id
            and row < len(ends_s)
            and (isinstance(job.servers, str) or len({ends_s[row], job.end_s} - {inf}) < 2)
        ):
            ends_s[row] = max({ends_s[row], job.end_s} - {inf}, default=inf)
            ended[row] |= job.has_ended
            continue
        numbers.extend((job.submit_s, job.start_s, job.cpus))
        ends_s.append(job.end_s)
        servers.append(job.servers)
        terms.append(job.terms)
        ids.append(job.id)
        ended.append(job.has_ended)
    (submit_s, start_s, cpus), end_s = np.array(numbers).reshape(-1, 3).T, np.array(ends_s)
    lengths = JobLengths(ids, start_s, end_s, np.array(ended, bool))
    kept = np.flatnonzero(~lengths.runaways | keep_runaways)
    order = kept[np.argsort(start_s[kept], kind="stable")]
    places, its_terms = (np.fromiter(x, object, len(x))[order] for x in (servers, terms))
    span_s = float(end_s[kept].min(initial=inf)), float(submit_s.max(initial=-inf))
    columns = start_s[order], end_s[order], places, cpus[order].astype(int), its_terms
    return JobHistory(*columns, span_s, notes=tuple(lengths.notes(keep_runaways)))


class _RowReader:
    def __init__(self, sheet: JobSheet, site: Site, zone: tzinfo) -> None:
        self._sheet, self._site, self._zone = sheet, site, zone
        self._settings = slurm_settings(site)
        self._rules = JobRules(site, self._settings)
        self._width = len(sheet.headings)
        self._used = itemgetter(*(sheet.columns.get(name, -1) for name in HEADINGS))
        """A column that the file lacks is read from an empty cell, which is put after each row."""
        self._servers = lru_cache(REMEMBERED)(self._read_servers)
        self._terms = lru_cache(REMEMBERED)(self._read_terms)
        self._counts_servers: bool | None = None
        self._elapsed_heading = sheet.headings[sheet.columns.get("elapsed", 0)]
        self._last_job = ""
        self._have_clocks: dict[str, bool] = {}
        """For the starts and the ends: whether any has more than a date."""
        self.unknown_servers: set[str] = set()

    def jobs(self, path: Path) -> Iterator[_PastJob]:
        above = None
        for line, cells in self._sheet.rows:
            try:
                job = self._job(cells) if len(cells) == self._width else self._ragged(cells)
            except ValueError as error:
                cut = not self._sheet.delimiter and any(x.endswith("+") for x in cells)
                advice = "; sacct has cut a cell short, so run it with --parsable2" * cut
                raise SiteFileError(path, line, f"{error}{advice}") from error
            if job:
                if self._may_be_a_step(job, above):
                    raise SiteFileError(
                        path, line, "this could be a step of the job above: add JobID"
                    )
                yield (above := job)
        for column in (column for column, timed in self._have_clocks.items() if not timed):
            cause = f"no job's {column} has a time of day: put the date and the time in one cell"
            raise SiteFileError(path, line, cause)

    def _may_be_a_step(self, job: _PastJob, above: _PastJob | None) -> bool:
        """By default `sacct` lists a job's batch step below it, with the same start."""
        by_sacct = self._sheet.delimiter in ("", "|")
        return by_sacct and not job.id and above is not None and above.start_s == job.start_s

    def _ragged(self, cells: list[str]) -> _PastJob | None:
        """Cells beyond the header's are parts of free text, if only one job can be read so."""
        extra, delimiter = len(cells) - self._width, self._sheet.delimiter
        if delimiter != "|" and not "".join(cells[self._width :]).strip():
            return self._job(cells + [""] * -extra)
        free = [at for at, heading in enumerate(self._sheet.headings) if heading in FREE_TEXT]
        ways = combinations_with_replacement(free, extra) if extra > 0 and delimiter == "|" else ()
        readings = set()
        for way in islice(ways, MOST_READINGS):
            joined = list(cells)
            for at, count in Counter(way).items():
                joined[at : at + count + 1] = [delimiter.join(joined[at : at + count + 1])]
            with suppress(ValueError):
                readings.add(self._job(joined))
        if not readings or len(readings := readings - {None}) > 1:
            raise ValueError(
                f"this row has {len(cells)} cells, and the header {self._width}: put quotes around "
                f"a cell that has {delimiter!r}, or run sacct with --parsable2 and fewer columns"
            )
        return next(iter(readings), None)

    def _job(self, cells: list[str]) -> _PastJob | None:
        """None for an empty row, a job's step, and a job that never ran on this site."""
        cells.append("")
        id, submit, start, end, elapsed, names, servers, cpus, *terms = map(
            str.strip, self._used(cells)
        )
        is_step = self._is_step(id, bool(names))
        # In an hour that comes twice, a job counts only for the time that it ran in either case.
        if is_step or (start_s := moment_s(start, self._zone, later=True)) is None:
            return None
        end_s = self._end_s(start, start_s, end, elapsed)
        if end_s <= start_s or not (place := self._servers(names, servers)):
            return None
        if id.endswith("+"):
            raise ValueError(f"{id!r} could be a job or one of its steps")
        for column, text in (("start", start), ("end", end)):
            if not self._have_clocks.get(column) and text.lower() not in NO_TIME:
                self._have_clocks[column] = not re.fullmatch(r"\d{4}-\d\d-\d\d", text)
        submit_s = moment_s(submit, self._zone) or start_s
        has_ended = end.lower() not in NO_TIME if "end" in self._sheet.columns else end_s < inf
        return _PastJob(
            id, submit_s, start_s, end_s, has_ended, place, _cpus(cpus), self._terms(*terms)
        )

    def _is_step(self, id: str, by_sacct: bool) -> bool:
        """A spreadsheet may write job 12 as `12.0`, but not below a row for job 12."""
        job, _, step = id.partition(".")
        if not (step and id[0].isdigit()):
            self._last_job = id or self._last_job
            return False
        return by_sacct or job == self._last_job

    def _end_s(self, start: str, start_s: float, end: str, elapsed: str) -> float:
        if (end_s := moment_s(end, self._zone)) is None:
            return start_s + elapsed_s(elapsed, self._elapsed_heading) if elapsed else inf
        if end_s < start_s:
            earliest_s, latest_s = moment_s(start, self._zone), moment_s(end, self._zone, True)
            if (latest_s or 0) < (earliest_s or 0):
                raise ValueError(f"it ends at {end}, before its start at {start}")
        return end_s

    def _read_servers(self, names: str, servers: str) -> str | int:
        """Empty if it had none of this site's."""
        text = names or servers
        if text == NO_NODES:
            return ""
        counted = not names and text.removesuffix(".0").isdecimal()
        listed = [] if counted else expand(text)
        if not counted and not all(name[0].isalnum() and "+" not in name for name in listed):
            raise ValueError(f"{text[:80]!r} is neither a number of servers nor their names")
        if self._counts_servers not in (None, counted):
            raise ValueError(
                "some jobs name their servers and some count them: do one or the other"
            )
        self._counts_servers = counted
        if counted:
            return int(text.removesuffix(".0")[:20])
        unknown = [name for name in listed if name not in self._site.index_of]
        self.unknown_servers.update(unknown[: max(REMEMBERED - len(self.unknown_servers), 0)])
        return text if len(unknown) < len(listed) else ""

    def _read_terms(
        self, team: str, partition: str, qos: str, comment: str, *own: str
    ) -> PastTerms:
        """By the site's `[slurm]` rules, and over those the file's own columns."""
        workload, pause, weight, checkpoint_gb = own
        if not self._sheet.delimiter:
            for cell in filter(lambda x: x.endswith("+"), (team, partition, qos, comment)):
                raise ValueError(f"{cell!r} is not whole")
        for name, ruled in ((partition, self._settings.partitions), (qos, self._settings.qos)):
            for other in (x for x in ruled if x.lower() == name.lower() and name not in ruled):
                raise ValueError(f"the site file has a rule for {other!r}, but none for {name!r}")
        team = DEFAULT_TEAM if team in ("", NO_ACCOUNT) else composed(team)
        check_label("team", team)
        queued = QueueEntry(
            "", "", "RUNNING", partitions=(partition,), account=team, qos=qos, comment=comment
        )
        given = {"workload": workload or None, "pause": pause.lower() or None}
        stated = msgspec.convert(given | {"weight": _number("weight", weight)}, Rule)
        size_gb = _number("checkpoint_gb", checkpoint_gb)
        return PastTerms(team, self._rules.rule(queued).under(stated.checked(self._site)), size_gb)


def _number(column: str, text: str) -> float | None:
    if not text:
        return None
    with suppress(ValueError):
        if 0 <= (number := float(text)) <= MOST_WEIGHT:
            return number
    raise ValueError(f"{column}: {text[:80]!r} is not a plain number like 1200.5")


@lru_cache(REMEMBERED)
def _cpus(text: str) -> int:
    """`sacct` may write 2048 as `2K`."""
    scale = {"K": 1 << 10, "M": 1 << 20}.get(text[-1:], 1)
    return round((_number("NCPUS", text[:-1] if scale > 1 else text) or 1) * scale)
