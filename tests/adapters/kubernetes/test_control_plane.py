"""Runs `inside_control_plane.py` beside a real API server, scheduler and controller manager."""

import os

import pytest

from tests.adapters.kubernetes.bed import PROGRAMS, run_inside

CAN_RUN = os.geteuid() == 0 and (PROGRAMS / "installed").exists()


@pytest.mark.full
@pytest.mark.cores(2)
@pytest.mark.timeout(900)
@pytest.mark.skipif(
    not (CAN_RUN or "KUBERNETES_REQUIRED" in os.environ),
    reason="it needs root, and `make .venv/kubernetes/installed`",
)
def test_the_gate_and_loans_on_a_real_control_plane():
    run_inside("inside_control_plane.py", [])
