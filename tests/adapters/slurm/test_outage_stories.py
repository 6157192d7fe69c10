import pytest

from tests.adapters.slurm.outage_stories import Story

ONCE_FAILED = [52, 139, 175, 179]


@pytest.mark.parametrize("seed", [*range(20), *ONCE_FAILED])
def test_our_failures_make_slurm_neither_kill_a_job_nor_start_one(seed):
    assert Story(seed).play() == set()
