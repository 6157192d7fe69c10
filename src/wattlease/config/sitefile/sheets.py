"""CSV as a spreadsheet saves it: with any usual delimiter, and perhaps titles above its header."""

import csv
import io
import itertools
from collections.abc import Callable, Iterator
from pathlib import Path

from wattlease.config.sitefile.document import SiteFileError
from wattlease.model.names import composed

DELIMITERS = ",;\t|"
MAX_TITLE_ROWS = 30

Row = tuple[int, list[str]]
"""A line number and the cells."""


def sheet_rows(path: Path, text: str, delimiter: str, strict: bool = False) -> Iterator[Row]:
    """Unless `strict`, a quote that is never closed swallows every later row."""
    lines = io.StringIO(text, newline="")
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=strict)
    line = 1
    try:
        for cells in reader:
            yield line, [composed(cell).strip() for cell in cells]
            line = reader.line_num + 1
    except csv.Error as error:
        raise SiteFileError(path, line, f"not valid CSV: {error}") from error


def likeliest_header(path: Path, text: str, score: Callable[[list[str]], int]) -> tuple[str, Row]:
    """The delimiter and the row whose cells score the most."""
    candidates = (
        (delimiter, row)
        for delimiter in DELIMITERS
        for row in itertools.islice(sheet_rows(path, text, delimiter), MAX_TITLE_ROWS)
    )
    return max(candidates, key=lambda candidate: score(candidate[1][1]), default=(",", (1, [])))
