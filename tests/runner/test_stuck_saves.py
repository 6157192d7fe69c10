"""One rank's `save` raises, while its peer's waits for it in a collective or is only slow."""

import pytest
from msgspec.structs import replace

from tests.runner.harness import advances, eventually, exit_code, job_python, scan, snapshot
from wattlease.control.jobs.checkpoints import PATIENCE_S
from wattlease.job.stuck_saves import STUCK_SAVE, STUCK_VARIABLE, patience_s
from wattlease.model.ports import SaveError

SAVES_TOGETHER = """
import sys, time
from pathlib import Path
from wattlease.job import Job
job, results = Job(), Path(sys.argv[1])
def save(folder):
    if (results / "all-is-well").exists():
        return
    print("saving", flush=True)
    if job.rank:
        raise OSError("no room")
    while not (results / "rank-1-has-written").exists():
        time.sleep(0.01)
for step in range(10**9):
    job.safe_point(save)
    print("step", step, flush=True)
    time.sleep(0.01)
"""

pytestmark = pytest.mark.full


def gang_whose_save_has_raised(yard, *variables, has_saved=False):
    command = "env", *variables, job_python(), "-c", SAVES_TOGETHER, str(yard.results)
    gang = yard.launch_gang(replace(yard.stepper(servers=2), command=command))
    advances(gang[0])
    if has_saved:
        (well := yard.results / "all-is-well").touch()
        gang[0].save(1, hold=False)
        assert all(snapshot(runner, 1) for runner in gang)
        well.unlink()
    for runner in gang:
        runner.save(1 + has_saved, hold=False)
    eventually(lambda: all("saving" in runner.log(1) for runner in gang))
    return gang


def test_a_gang_fails_when_one_ranks_save_raises_before_its_collective(yard):
    _, raising = gang_whose_save_has_raised(yard, f"{STUCK_VARIABLE}=1")
    assert exit_code(raising) == STUCK_SAVE and "no room" in scan(raising).cause


def test_by_default_it_waits_for_as_long_as_a_job_may_take_to_write_its_files():
    assert patience_s(None) == patience_s(300) == PATIENCE_S and patience_s(20) == 200


def test_a_gang_whose_saves_are_known_to_be_quick_does_not_stand_still_for_that_long(yard):
    _, raising = gang_whose_save_has_raised(yard, has_saved=True)
    assert exit_code(raising, 120) == STUCK_SAVE and "no room" in scan(raising).cause


def test_the_cause_is_told_meanwhile_and_a_gang_whose_other_rank_was_only_slow_goes_on(yard):
    slow, raising = gang_whose_save_has_raised(yard)
    with pytest.raises(SaveError, match="no room"):
        snapshot(raising, 1)
    (yard.results / "rank-1-has-written").touch()
    assert advances(slow) and advances(raising)
