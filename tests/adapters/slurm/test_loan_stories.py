import pytest

from tests.adapters.slurm.loan_stories import play


@pytest.mark.parametrize("seed", range(60))
def test_a_job_gets_its_own_time_and_no_more_than_the_leader_allows_for(seed):
    play(seed)
