"""Checkpoints that are taken for whole, and are not."""

import subprocess
import sys

import pytest

from tests.known.marks import known, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import eventually, scan
from tests.runner.test_habits import HIDES_THE_CODE, job, tell

KEEPER = "wattlease.runner.keeper"
KEEPER_BEFORE_6_15 = """
from wattlease.runner import keeper, procfs
procfs.wait_status = lambda handle: None
keeper.main()
"""


@pytest.mark.full
@known("the kernel tells only the wrapper how its program ended")
def test_a_crash_that_a_wrapper_hides_is_seen_before_linux_6_15(yard, monkeypatch):  # noqa: F811
    start = subprocess.Popen

    def start_on_an_old_kernel(words, **options):
        if KEEPER in words:
            words = [sys.executable, "-I", "-c", KEEPER_BEFORE_6_15, words[-1]]
        return start(words, **options)

    spec = job(yard, "listen(); wait(); save(); os.abort()", HIDES_THE_CODE)
    monkeypatch.setattr(subprocess, "Popen", start_on_an_old_kernel)
    with setting_up():
        runner = tell(yard, spec, hold=True)
        eventually(lambda: scan(runner).exit_code or scan(runner).held)
    assert runner.snapshot(1) is None
