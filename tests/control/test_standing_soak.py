"""A short turn of the soak in bench/standing.py."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "bench/standing.py"


@pytest.mark.full
@pytest.mark.virtual
@pytest.mark.timeout(900)
def test_a_moving_limit_is_kept_while_jobs_come_go_and_save_and_leaders_change():
    options = "--hours", "0.15", "--servers", "16", "--kill-every-s", "200", "--seed", "1", "--json"
    done = subprocess.run([sys.executable, SCRIPT, *options], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    figures = {name: row["worst"] for name, row in json.loads(done.stdout)["figures"].items()}
    assert figures["leaders"] >= 3 and figures["checkpoints"] >= 12 and figures["jobs finished"]
