"""Runs `sliced_array.py` in namespaces of its own, as `test_real_slurm.py` does."""

import subprocess
import sys
from pathlib import Path

from tests.adapters.slurm.test_real_slurm import PREPARE, UNSHARE, pytestmark  # noqa: F401


def test_a_sliced_array_on_real_slurm(tmp_path):
    inside = [sys.executable, "-m", "pytest", "-qs", "-p", "no:cacheprovider"]
    inside += [f"--basetemp={tmp_path}", Path(__file__).with_name("sliced_array.py")]
    subprocess.run([*UNSHARE, "sh", "-c", PREPARE, "sh", *inside], check=True)
