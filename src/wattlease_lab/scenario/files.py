"""Reads a scenario file into plain tables, over those of the file that it extends."""

import tomllib
from pathlib import Path
from typing import Any

Tables = dict[str, Any]

_NAMED = ("server_types", "workloads")
"""The arrays of tables whose entries are merged by name."""


class ScenarioError(ValueError):
    """The scenario is invalid."""


def read_tables(path: Path, extenders: tuple[Path, ...] = ()) -> Tables:
    """An error names each file on the way to the one at fault."""
    try:
        if any(path.samefile(each) for each in extenders):
            raise ScenarioError("the files extend each other in a cycle")
        tables = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        _anchor_sites(tables, path.resolve().parent)
        if (base := tables.pop("extends", None)) is None:
            return tables
        if not isinstance(base, str) or not base:
            raise ScenarioError("extends must be the path of one file")
        try:
            return merge(read_tables(path.resolve().parent / base, (*extenders, path)), tables)
        except ScenarioError as error:
            raise ScenarioError(f"extends {error}") from error
    except OSError as error:
        raise ScenarioError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ScenarioError(f"{path}: this is not UTF-8, as TOML must be") from error
    except ValueError as error:
        raise ScenarioError(f"{path}: {error}") from error


def _anchor_sites(tables: Tables, folder: Path) -> None:
    """A site's file is relative to the file that names it, whichever file extends that one."""
    entries = tables.get("sites")
    for entry in entries if isinstance(entries, list) else ():
        if isinstance(entry, dict) and isinstance(name := entry.get("scenario"), str) and name:
            entry["scenario"] = str(folder / name)


def merge(base: Tables, own: Tables) -> Tables:
    """What has the wrong shape is passed on unmerged, for the schema to refuse."""
    merged = base | own
    for key in base.keys() & own.keys():
        if isinstance(base[key], dict) and isinstance(own[key], dict):
            merged[key] = base[key] | own[key]
        elif key in _NAMED and _all_named(base[key]) and _all_named(own[key]):
            merged[key] = _merge_by_name(base[key], own[key])
    return merged


def _all_named(entries: object) -> bool:
    return isinstance(entries, list) and all(
        isinstance(entry, dict) and isinstance(entry.get("name"), str) for entry in entries
    )


def _merge_by_name(base: list[Tables], own: list[Tables]) -> list[Tables]:
    """A name that one file has twice is there twice, to be refused too."""
    merged, row_of = list(base), {entry["name"]: row for row, entry in enumerate(base)}
    for entry in own:
        if (row := row_of.get(entry["name"])) is None:
            merged.append(entry)
        elif merged[row] is base[row]:
            merged[row] = base[row] | entry
        else:
            merged.append(merged[row] | entry)
    return merged
