"""Runs each test of `inside_namespaces.py` in namespaces of its own, where its daemons end with it.

Slurm listens on every address and takes over the cgroup tree, so it is kept away from the host's.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = [
    pytest.mark.full,
    pytest.mark.skipif(os.geteuid() != 0, reason="slurmd and namespaces need root"),
]

UNSHARE = (
    "unshare",
    "--net",
    "--mount",
    "--uts",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
)
PREPARE = """
set -e
hostname localhost
mount -t tmpfs none /sys/fs/cgroup
ip link set lo up
# Slurm resolves names with AI_ADDRCONFIG, which fails if loopback has the only IPv4 address.
ip link add near type veth peer name far
ip address add 192.0.2.1/32 dev near
ip link set near up
# Not by exec: the first process has to reap the orphans.
"$@"
exit
"""


INSIDE = Path(__file__).with_name("inside_namespaces.py")


@pytest.mark.parametrize("test", re.findall(r"^def (test_\w+)", INSIDE.read_text("utf-8"), re.M))
def test_with_real_slurm(test, tmp_path):
    pytest_there = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider"]
    pytest_there += [f"--basetemp={tmp_path}", f"{INSIDE}::{test}"]
    done = subprocess.run(
        [*UNSHARE, "sh", "-c", PREPARE, "sh", *pytest_there],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert done.returncode == 0, done.stdout
