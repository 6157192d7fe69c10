import secrets
import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from tests.adapters.slurm.test_processes import WORK, node  # noqa: F401
from tests.known.marks import known, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import eventually, pause
from tests.runner.slices import slicers
from tests.runner.test_slices import QUICK
from wattlease.model.jobs import JobSpec


@pytest.mark.full
@known("no agent could adopt it again, so its slicers let it go")
def test_a_slurm_jobs_slices_go_on_when_the_state_folder_is_lost(yard, node):  # noqa: F811
    node.job, runner = str(secrets.randbelow(1 << 26)), yard.runner("sliced")
    spec = JobSpec("w", pause="slice", external=f"slurm:{node.job}")
    runner.launch(replace(yard.start(spec), pattern=QUICK))
    with setting_up():
        node.step(WORK, node="sliced")
        pause(runner)
        eventually(node.stopped)
        yard.runners.remove(runner)
        shutil.rmtree(yard.folder / "sliced", ignore_errors=True)
    with suppress(AssertionError):  # They would stay, if the bug were mended.
        eventually(lambda: not slicers(yard.folder))
    eventually(node.stopped, 2 * QUICK.period_s)
