"""`wattlease files`: write out the systemd units, the alerts and an example site file."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from wattlease.cli.setup import explaining_errors
from wattlease.cli.terminal import plain

Folder = Annotated[Path, typer.Argument(help="Where to write them. It is made if it is missing.")]
Outcome = Literal["written", "unchanged", "kept"]

_PACKAGE = Path(__file__).parents[1]
_EXAMPLES = ("site.toml", "inventory.csv", "contract.toml")


def command(folder: Folder = Path("deploy")) -> None:
    """Write out the systemd units, the alerts and an example site file. Overwrites nothing."""
    outcomes = set()
    with explaining_errors():
        for name, source in sorted(_shipped().items()):
            outcome = _write_new(folder / name, source.read_bytes())
            outcomes.add(outcome)
            print(f"{outcome:<10}", plain(str(folder / name)))
    if "kept" in outcomes:
        print(
            "The files marked `kept` differ from this release's, and were left as they are.\n"
            "To see how, run this again with a new folder, and compare the two with `diff -r`."
        )


def _shipped() -> dict[Path, Path]:
    """Each file's source, by its name in the user's folder.

    `pyproject.toml` copies them into the wheel. An editable install reads the clone's own.
    """
    if (in_wheel := _PACKAGE / "deploy").is_dir():
        return _files_under(in_wheel)
    clone = _PACKAGE.parents[1]
    examples = {Path(name): clone / "examples" / name for name in _EXAMPLES}
    return _files_under(clone / "deploy") | examples


def _files_under(folder: Path) -> dict[Path, Path]:
    return {path.relative_to(folder): path for path in folder.rglob("*") if path.is_file()}


def _write_new(target: Path, content: bytes) -> Outcome:
    target.parent.mkdir(parents=True, exist_ok=True)
    try:
        target.touch(0o755 if content.startswith(b"#!") else 0o644, exist_ok=False)
    except FileExistsError:
        return "unchanged" if target.is_file() and target.read_bytes() == content else "kept"
    try:
        target.write_bytes(content)
    except BaseException:
        target.unlink()  # The next run would take half a file for the user's edit, and keep it.
        raise
    return "written"
