"""A Slurm job has no keeper, so only the server's memory says how it is throttled."""

import secrets
import shutil
import time

import pytest

from tests.adapters.slurm.test_processes import WORK, node  # noqa: F401
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import eventually, scan, stop, throttle, throttle_of
from tests.runner.slices import slicers
from wattlease.model.jobs import JobSpec
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.slicer import LOOK_S


@pytest.mark.full
def test_a_slurm_jobs_slices_go_on_when_the_state_folder_is_lost(yard, node):  # noqa: F811
    def start_agent():
        yard.runners[:] = [ProcessRunner(disk, "sliced", launched=yard.folder / "launched")]
        return yard.runners[0]

    node.job, disk = str(secrets.randbelow(1 << 26)), yard.folder / "sliced"
    spec, runner = JobSpec("w", pause="slice", external=f"slurm:{node.job}"), start_agent()
    runner.launch(yard.start(spec))
    node.step(WORK, node="sliced")
    throttle(runner)
    eventually(node.stopped)
    before = {each.pid for each in slicers(yard.folder)}
    shutil.rmtree(disk)
    time.sleep(4 * LOOK_S)
    assert {each.pid for each in slicers(yard.folder)} == before
    eventually(node.stopped)
    runner = start_agent()
    assert scan(runner) and throttle_of(runner).share() == 0.25
    stop(runner)
    eventually(lambda: not slicers(yard.folder) and not node.stopped())
