"""A file of past jobs as rows of cells: any of `sacct`'s layouts, or a spreadsheet's CSV.

It is read a line at a time, since a month with its job steps can be gigabytes.
"""

import csv
import gzip
import io
import json
import re
from collections.abc import Iterable, Iterator
from itertools import chain, islice
from pathlib import Path
from typing import BinaryIO, NamedTuple

from wattlease.config.sitefile.document import SiteFileError
from wattlease.config.sitefile.sheets import MAX_TITLE_ROWS, Row, likeliest_header

SACCT = (
    "SLURM_TIME_FORMAT=%s sacct --allusers --allocations --duplicates --parsable2 "
    "--starttime now-31days "
    "--format JobID,Account,Partition,QOS,Submit,Start,End,NCPUS,NodeList,Comment"
)
LONGEST_LINE = 1 << 17
"""As the `csv` module has it for one cell."""
MOST_LINES_IN_A_ROW = 1000

HEADINGS = {
    "id": ("jobid", "jobidraw"),
    "submit": ("submit", "submitted", "submittime"),
    "start": ("start", "started", "starttime"),
    "end": ("end", "ended", "endtime"),
    "elapsed": ("elapsedraw", "elapsed", "duration"),
    "names": ("nodelist", "hosts", "hostlist"),
    "servers": ("servers", "nodes"),
    "cpus": ("ncpus", "alloccpus", "cpus"),
    "team": ("team", "account"),
    **{name: (name,) for name in ("partition", "qos", "comment", "workload", "pause", "weight")},
    "checkpoint_gb": ("checkpointgb",),
}
"""For each column that is used: its headings, without case or punctuation. The first is best."""
FREE_TEXT = (
    *("jobname", "comment", "admincomment", "systemcomment"),
    *("constraints", "submitline", "workdir", "extra"),
)
"""`sacct` quotes nothing, so these cells can hold its delimiter, or the end of a line."""


class JobSheet(NamedTuple):
    headings: list[str]
    columns: dict[str, int]
    """Where each of `HEADINGS` is, if it is there."""
    rows: Iterator[Row]
    delimiter: str
    """Empty if the columns are of fixed widths, in which `sacct` cuts a long cell and adds `+`."""


def open_sheet(path: Path, file: BinaryIO) -> JobSheet:
    lines = _lines(path, file)
    head = list(islice(lines, MAX_TITLE_ROWS))
    if "".join(head).lstrip().startswith("{"):
        raise SiteFileError(path, 1, f"this is JSON, which is not read. Use: {SACCT}")
    rule = next((n for n, line in enumerate(head) if re.fullmatch(r"-+( -+)+\s*", line)), 0)
    if rule:
        spans = [slice(*dashes.span()) for dashes in re.finditer("-+", head[rule])]
        delimiter, line, header = "", rule, [head[rule - 1][span] for span in spans]
        numbered = enumerate(chain(head[rule + 1 :], lines), rule + 2)
        rows: Iterator[Row] = ((at, [text[span] for span in spans]) for at, text in numbered)
    else:
        delimiter, (line, header) = likeliest_header(path, "".join(head), _known_headings)
        rest = chain(head[line:], lines)
        by_sacct = delimiter == "|" and '"' not in head[line - 1]
        rows = (
            _unquoted(rest, len(header), line) if by_sacct else _quoted(path, rest, delimiter, line)
        )
    sheet = JobSheet(_plain(header), _columns(header), rows, delimiter)
    if lack := _lack(sheet.columns):
        raise SiteFileError(path, line, f"{lack}. From Slurm, use: {SACCT}")
    return sheet


def _lines(path: Path, file: BinaryIO) -> Iterator[str]:
    stream = io.BufferedReader(gzip.open(file) if path.suffix == ".gz" else file)  # type: ignore[type-var]  # noqa: SIM115
    encoding = json.detect_encoding(stream.peek(4)[:4])
    with io.TextIOWrapper(stream, encoding, errors="replace") as text:
        while line := text.readline(LONGEST_LINE):
            if len(line) == LONGEST_LINE:
                raise SiteFileError(path, None, f"has a line of over {LONGEST_LINE:,} characters")
            yield line


def _plain(header: list[str]) -> list[str]:
    return [re.sub(r"[^a-z0-9]", "", cell.lower()) for cell in header]


def _columns(header: list[str]) -> dict[str, int]:
    plain = _plain(header)
    found = ((name, x) for name, its in HEADINGS.items() for x in reversed(its) if x in plain)
    return {name: plain.index(heading) for name, heading in found}


def _known_headings(cells: list[str]) -> int:
    return len(_columns(cells))


def _lack(columns: dict[str, int]) -> str | None:
    if not columns:
        return "no line names the columns, such as start, end and servers"
    needed = {
        "Start": {"start"},
        "End": {"end", "elapsed"},
        "NodeList (or servers)": {"names", "servers"},
    }
    missing = [title for title, any_of in needed.items() if any_of.isdisjoint(columns)]
    return f"there is no column {', and no '.join(missing)}" if missing else None


def _unquoted(lines: Iterable[str], width: int, after: int) -> Iterator[Row]:
    """A row that is too short goes on in the next line, since one of its cells had several."""
    cells: list[str] = []
    first = after
    for line, text in enumerate(lines, after + 1):
        more = text.split("|")
        if cells:
            cells[-1:] = cells[-1] + more[0], *more[1:]
        elif len(more) > 1:  # Any other line is empty, or the rest of the last row's last cell.
            first, cells = line, more
        if len(cells) >= width or (cells and line > first + MOST_LINES_IN_A_ROW):
            yield first, cells
            cells = []
    if cells:
        yield first, cells


def _quoted(path: Path, lines: Iterable[str], delimiter: str, after: int) -> Iterator[Row]:
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        for cells in reader:
            yield after + reader.line_num, cells
    except csv.Error as error:
        raise SiteFileError(path, after + reader.line_num, f"not valid CSV: {error}") from error
