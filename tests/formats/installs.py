"""Releases, each in a Python environment of its own that borrows this one's libraries."""

import shutil
import subprocess
import tarfile
import venv
from io import BytesIO
from pathlib import Path

import msgspec

REPOSITORY = Path(__file__).parents[2]
LIBRARIES = Path(msgspec.__file__).parents[1]
RELEASE_0_1 = "53c26d28179f316f713412383d1f06147108543c"
RELEASE_0_2 = "ea7616f987b9dfbbfbf25dbd4be0e4b9953e7b24"
RELEASE_0_3 = "5d29478431af1dcb16803f9568231ed6a6c0edde"
RELEASE_0_4 = "04854c51c4d8019c5772c49fb296d55bf14e24ba"
RELEASE_0_5 = "7eb238915367a3b8dbbcdf85075a1c95c5e62ae4"
RELEASE_0_6 = "427082b1396f008de75cd925fdb74eb92d95b1e7"
NO_HISTORY = (
    "the upgrade from an earlier release was not tested: it needs git, and a clone with its history"
)


def in_history(commit):
    if shutil.which("git") is None:
        return False
    lookup = subprocess.run(["git", "cat-file", "-e", commit], cwd=REPOSITORY, capture_output=True)
    return lookup.returncode == 0


class Install:
    """A keeper starts in isolated mode, so `PYTHONPATH` could not choose its release."""

    def __init__(self, folder):
        venv.create(folder, symlinks=True)
        self.source, self.python = folder / "src", str(folder / "bin" / "python")
        (packages,) = folder.glob("lib/*/site-packages")
        (packages / "release.pth").write_text(f"{self.source}\n{LIBRARIES}\n")

    def put_commit(self, commit):
        archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=REPOSITORY)
        with tarfile.open(fileobj=BytesIO(archive)) as tar:
            tar.extractall(self.source.parent)
        return self

    def put_this(self):
        """As pip does, it deletes the files of the release that was there."""
        shutil.rmtree(self.source, ignore_errors=True)
        shutil.copytree(REPOSITORY / "src", self.source)
        return self

    def put_successor(self):
        self.put_this()
        with (self.source / "wattlease" / "model" / "release.py").open("a") as release:
            release.write(Path(__file__).with_name("later.py").read_text())
            release.write("THIS = successor(THIS)\n")
        return self

    def command(self, *words):
        return [self.python, "-c", "from wattlease.cli.main import main; main()", *map(str, words)]
