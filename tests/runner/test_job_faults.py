"""A short turn of the soak in bench/job_faults.py."""

import os
import re
import subprocess
import sys

import pytest

from tests.runner.harness import REPOSITORY


@pytest.mark.full
@pytest.mark.timeout(900)
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount the servers' small disks")
def test_real_jobs_lose_no_step_under_faults_on_their_servers(tmp_path):
    script = REPOSITORY / "bench/job_faults.py"
    command = [sys.executable, script, "--minutes", "0.9", "--out", tmp_path]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert int(re.search(r"(\d+) new instances", done.stdout)[1]) > 0
