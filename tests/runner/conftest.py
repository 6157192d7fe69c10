import shutil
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
