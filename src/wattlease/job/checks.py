"""Ready checks for `--checkpoint exit`. Each prints a step number, `done` or `none`, or fails.

It needs only the standard library, so a copy of this one file runs under Python 3.10 or later.
"""

import argparse
import json
import pickletools
import re
import struct
import sys
import zipfile
from pathlib import Path

LAMMPS_MAGIC = b"LammpS RestartT\0"
"""A restart file begins with it and, since LAMMPS of 2020, ends with it."""
LAMMPS_HEADER = re.compile(
    rb"\x01\0\0\0.{4}\0\0\0\0.{4}[^\0]*\0"  # Its byte order, its revision, and LAMMPS's version.
    rb"(?:.{8}){4}\x04\0\0\0.{4}[^\0]*\0"  # The sizes of four kinds of integer, and the units.
    rb"\x05\0\0\0(.{8})",  # The step.
    re.DOTALL,
)
LAMMPS_HEADER_BYTES = 512
TRAINER_SENTINEL = "checkpoint-is-incomplete.txt"


def step_file(path: Path, data: list[Path]) -> int | None:
    """A program that has begun its next save has data that is newer than the number.

    A folder's time shows that a file in it was deleted, unless the number was moved into it too.
    """
    if not path.exists():
        if found := [str(each) for each in data if each.exists()]:
            raise ValueError(f"{found[0]} is there, and {path} is not")
        return None
    for each in data:
        files = [each, *(x for x in each.rglob("*") if x.is_file() or _is_apart(x, path))]
        if max(file.stat().st_mtime_ns for file in files) > path.stat().st_mtime_ns:
            raise ValueError(f"{each} has been written since {path} was")
    return int(path.read_text())


def _is_apart(folder: Path, path: Path) -> bool:
    """Whether it is a folder of the data's own, which does not hold `path`."""
    return folder.is_dir() and not folder.is_symlink() and folder != path.parent


def lammps(path: Path) -> int | None:
    if not path.exists():
        return None
    with path.open("rb") as file:
        head = file.read(LAMMPS_HEADER_BYTES)
        header = head.startswith(LAMMPS_MAGIC) and LAMMPS_HEADER.match(head, len(LAMMPS_MAGIC))
        if not header:
            raise ValueError(f"{path} has no header of a LAMMPS restart file")
        file.seek(-len(LAMMPS_MAGIC), 2)
        if file.read() != LAMMPS_MAGIC:
            raise ValueError(f"{path} is cut short")
    return int(struct.unpack("<q", header[1])[0])


def lightning(path: Path) -> int | None:
    """A zip's index is written last. The pickle is only read, so nothing in it is run."""
    if not path.exists():
        return None
    with zipfile.ZipFile(path) as archive:
        for name in (x for x in archive.namelist() if x.endswith("/data.pkl")):
            values = (
                value
                for code, value, _ in pickletools.genops(archive.read(name))
                if not code.name.endswith(("PUT", "MEMOIZE"))
            )
            if "global_step" in values and isinstance(step := next(values), int):
                return step
    raise ValueError(f"{path} has no global_step")


def trainer(folder: Path) -> int | None:
    """Trainer resumes from the highest number, whole or not. It writes its state last."""
    found = [x for x in folder.glob("checkpoint-*") if re.fullmatch(r"checkpoint-\d+", x.name)]
    if not found:
        return None
    newest = max(found, key=lambda path: int(path.name.partition("-")[2]))
    state = newest / "trainer_state.json"
    if (newest / TRAINER_SENTINEL).exists() or not state.exists():
        raise ValueError(f"{newest} is incomplete")
    return int(json.loads(state.read_bytes())["global_step"])


def _parser() -> argparse.ArgumentParser:
    purpose = "Print the step that a job's files hold, `done` or `none`. Fail if they are torn."
    parser = argparse.ArgumentParser(prog="wattlease-check", description=purpose)
    kinds = parser.add_subparsers(dest="kind", required=True)
    for name, what in {
        "step": "a file that holds a step number, and is written after the DATA files",
        "lammps": "a LAMMPS restart file, written as one file",
        "lightning": "the Lightning checkpoint that --resume loads",
        "trainer": "the output_dir of Hugging Face's Trainer",
    }.items():
        kind = kinds.add_parser(name, help=what)
        kind.add_argument("path", type=Path, metavar="PATH", help=what)
        if name == "step":
            kind.add_argument("data", type=Path, nargs="*", metavar="DATA")
        last = "what the program writes last, and only when it has finished"
        kind.add_argument("--done", type=Path, required=True, metavar="FILE", help=last)
    return parser


def main() -> None:
    asked = _parser().parse_args()
    readers = {"lammps": lammps, "lightning": lightning, "trainer": trainer}
    try:
        if asked.done.exists():
            print("done")
            return
        step = (
            step_file(asked.path, asked.data)
            if asked.kind == "step"
            else readers[asked.kind](asked.path)
        )
    except (OSError, ValueError, KeyError, zipfile.BadZipFile) as error:
        sys.exit(str(error))
    print("none" if step is None else step)


if __name__ == "__main__":
    main()
