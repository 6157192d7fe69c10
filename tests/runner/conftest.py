import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.runner.harness import Yard, stop


@pytest.fixture
def yard() -> Iterator[Yard]:
    # pytest's own temporary folders are closed to other users.
    yard = Yard(Path(tempfile.mkdtemp(prefix="wattlease-jobs-")))
    yield yard
    for runner in yard.runners:
        stop(runner)
    shutil.rmtree(yard.folder, ignore_errors=True)


HASTY_KEEPER = """
from wattlease.runner import bystanders, check, exit_mode, keeper, telling
{}
keeper.main()
"""


@pytest.fixture
def hasten(monkeypatch):
    """Gives the keepers that are started from then on other constants, such as less patience."""
    start = subprocess.Popen

    def hasten(settings):
        def start_hasty(words, **options):
            if "wattlease.runner.keeper" in words:
                words = [sys.executable, "-I", "-c", HASTY_KEEPER.format(settings), words[-1]]
            return start(words, **options)

        monkeypatch.setattr(subprocess, "Popen", start_hasty)

    return hasten
