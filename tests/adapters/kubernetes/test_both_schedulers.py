"""Runs `inside_both_schedulers.py` beside a real control plane and two kubelets."""

import os

import pytest

from tests.adapters.kubernetes import real_clusters
from tests.adapters.kubernetes.bed import run_inside
from tests.adapters.kubernetes.event_story import NODES
from tests.adapters.kubernetes.test_control_plane import CAN_RUN

pytestmark = [
    pytest.mark.full,
    pytest.mark.skipif(
        not (CAN_RUN or "KUBERNETES_REQUIRED" in os.environ),
        reason="it needs root, and `make .venv/kubernetes/installed`",
    ),
    real_clusters.NEEDS_V1,
]


@pytest.mark.cores(4)
@pytest.mark.timeout(900)
def test_one_event_across_real_slurm_and_real_kubelets():
    run_inside("inside_both_schedulers.py", NODES)
