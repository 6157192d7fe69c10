"""Writes a report's files, and never loses what an earlier copy holds.

A later report can hold less: an old event's samples are dropped, a long trace is thinned, and a
grid token is shown no jobs.
"""

import csv
import io
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

PAGE, FIGURES, TERMS = "report.html", "figures.csv", "terms.csv"
SHRINKING = ("samples.csv", "jobs.csv")


class SavedReport(NamedTuple):
    written: list[Path]
    kept: list[Path]
    """Earlier files that hold more than their new versions."""

    def in_words(self) -> str:
        kept = (f"kept {path}, which holds more than the cluster now gives" for path in self.kept)
        return "\n".join([*(f"wrote {path}" for path in self.written), *kept])


def save(parts: Mapping[str, str], path_of: Callable[[str], Path]) -> SavedReport:
    """Raises `OSError`. A part that holds less goes beside the earlier one, as `latest-PART`."""
    _require_same_site(parts[FIGURES], path_of(FIGURES))
    poorer = {x for x in SHRINKING if len(_rows(parts[x])) < len(_rows(_saved(path_of(x))))}
    if _measured(_saved(path_of(TERMS))) & _unmeasured(parts[TERMS]):
        poorer |= {x for x in (TERMS, FIGURES) if path_of(x).exists()}
    if poorer and path_of(PAGE).exists():
        poorer.add(PAGE)
    written = []
    for part, text in parts.items():
        if part not in poorer:
            written.append(_replace(path_of(part), text))
        elif part == PAGE or _rows(text):
            written.append(_replace(path_of(f"latest-{part}"), text))
    return SavedReport(written, [path_of(part) for part in parts if part in poorer])


def save_pair(table: tuple[Path, str], page: tuple[Path, str]) -> SavedReport:
    """Raises `OSError`. If an earlier copy of the table has more rows, it and its page stay."""
    path, text = table
    _require_same_site(text, path)
    if len(_rows(text)) < len(_rows(_saved(path))):
        return SavedReport([] if page[0].exists() else [_replace(*page)], [path])
    return SavedReport([_replace(*table), _replace(*page)], [])


def _measured(terms: str) -> set[str]:
    return {row["revision"] for row in _rows(terms) if row.get("revision") and row.get("mean_mw")}


def _unmeasured(terms: str) -> set[str]:
    """The sets of terms that were in force, and have no figures."""
    return {row["revision"] for row in _rows(terms) if row["since"] and not row["mean_mw"]}


def _require_same_site(figures: str, path: Path) -> None:
    sites = {row.get("site") for text in (figures, _saved(path)) for row in _rows(text)[:1]}
    if len(sites - {None, ""}) > 1:
        raise FileExistsError(0, "it is another site's report: choose another folder", str(path))


def _saved(path: Path) -> str:
    return path.read_text("utf-8", errors="replace") if path.exists() else ""


def _rows(text: str) -> list[dict[str, str]]:
    csv.field_size_limit(max(len(text), csv.field_size_limit()))
    return list(csv.DictReader(io.StringIO(text.removeprefix("\ufeff"), newline="")))


def _replace(path: Path, text: str) -> Path:
    """A full disk leaves the earlier file whole."""
    partial = path.with_name(f".{path.name}.part")
    try:
        partial.write_bytes(text.encode())
        return partial.replace(path)
    except OSError as error:
        partial.unlink(missing_ok=True)
        raise OSError(error.errno, error.strerror, str(path)) from error
