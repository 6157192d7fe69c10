"""What someone who can read the cluster's network learns of a job."""

import os
import subprocess
import sys

import pytest

from tests.runner.capture import CANARIES, CHECKPOINT_BYTES, SECRETS
from tests.runner.harness import REPOSITORY

pytestmark = pytest.mark.full

COPIES_SENT = 2 * (2 + 2 + 1)
"""Each of two ranks sends two copies at the checkpoint and two at the move, and fetches one."""


def test_no_packet_holds_a_secret_of_a_job_that_starts_checkpoints_and_moves(yard, tmp_path):
    privileges = [] if os.geteuid() == 0 else ["--map-current-user", "--keep-caps"]
    script = [sys.executable, "-m", "tests.runner.capture", yard.folder / "inner", tmp_path]
    subprocess.run(["unshare", "--net", *privileges, *script], cwd=REPOSITORY, check=True)
    packets = (tmp_path / "packets").read_bytes()
    assert all(canary in packets for canary in CANARIES.values())
    assert len(packets) > COPIES_SENT * CHECKPOINT_BYTES
    assert [where for where, secret in SECRETS.items() if secret.encode() in packets] == []
