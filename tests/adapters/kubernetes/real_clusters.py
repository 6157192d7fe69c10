"""Runs `inside_kubelets.py` and `inside_churn.py`, each beside a real cluster that ends with it.

Only `make test-kubernetes` runs these: pytest does not collect a file of this name by itself.
"""

import os
from pathlib import Path

import pytest

from tests.adapters.kubernetes.bed import PROGRAMS, run_inside
from tests.adapters.kubernetes.event_story import KUBELET_GRACE_S, NODES

NEEDS_V1 = pytest.mark.skipif(
    not Path("/sys/fs/cgroup/freezer").exists(), reason="kubelets are confined by cgroup v1"
)
pytestmark = [
    pytest.mark.full,
    pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root"),
    pytest.mark.skipif(not PROGRAMS.exists(), reason="run `make .venv/kubernetes/installed`"),
    NEEDS_V1,
]


@pytest.mark.cores(3)
@pytest.mark.timeout(900)
def test_an_event_on_real_kubelets():
    flags = f"--eviction-max-pod-grace-period={KUBELET_GRACE_S}"
    run_inside("inside_kubelets.py", NODES, KUBELET_FLAGS=flags)


@pytest.mark.cores(3)
@pytest.mark.timeout(900)
def test_jobs_come_and_go_under_two_promises_while_adapters_are_killed():
    flags = f"--eviction-max-pod-grace-period={KUBELET_GRACE_S}"
    run_inside("inside_churn.py", NODES, KUBELET_FLAGS=flags)
