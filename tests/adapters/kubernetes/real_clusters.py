"""Runs the two `inside_*.py` files, each beside a real cluster that ends with it.

Only `make test-kubernetes` runs these: pytest does not collect a file of this name by itself.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.adapters.kubernetes.bed import PROGRAMS, in_a_cluster
from tests.adapters.kubernetes.event_story import KUBELET_GRACE_S, NODES

pytestmark = [
    pytest.mark.full,
    pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root"),
    pytest.mark.skipif(not PROGRAMS.exists(), reason="run `make .venv/kubernetes/installed`"),
]


def run_inside(file, nodes, **variables):
    pytest_there = [sys.executable, "-m", "pytest", "-q", "-rfEP", "-p", "no:cacheprovider"]
    command = in_a_cluster([*pytest_there, str(Path(__file__).with_name(file))], nodes, **variables)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as script:
        try:
            output = script.communicate()[0]
        finally:
            script.terminate()  # After a SIGKILL it could not remove its cgroups.
    print(output.decode(errors="replace"))
    assert script.returncode == 0


def test_the_gate_and_loans_on_a_real_control_plane():
    run_inside("inside_control_plane.py", [])


@pytest.mark.cores(3)
@pytest.mark.timeout(900)
@pytest.mark.skipif(
    not Path("/sys/fs/cgroup/freezer").exists(), reason="kubelets are confined by cgroup v1"
)
def test_an_event_on_real_kubelets():
    flags = f"--eviction-max-pod-grace-period={KUBELET_GRACE_S}"
    run_inside("inside_kubelets.py", NODES, KUBELET_FLAGS=flags)
