"""Runs the scripts in `faults`, each of which shows a known issue on real daemons.

Only `make test-known` runs these: pytest does not collect a file of this name by itself. A script
exits 1 while its bug is there, 0 once it is gone, and 2 if its set-up failed.
"""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.known.marks import known, require

FAULTS = Path(__file__).with_name("faults")
SCRIPTS = sorted(path for path in FAULTS.glob("*/*.py") if path.name != "rig.py")


@pytest.mark.full
@pytest.mark.timeout(1200)
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: f"{path.parent.name}/{path.stem}")
@known("the script's first lines say what goes wrong")
def test_the_system_keeps_its_promise(script):
    code = subprocess.call([sys.executable, "-B", script], stdin=subprocess.DEVNULL)
    require(code in (0, 1), f"its set-up failed with {code}")
    assert code == 0
