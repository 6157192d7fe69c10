import pytest

from tests.adapters.slurm.loan_stories import play

ONCE_FAILED = [395, 680, 940, 980, 1419, 1438]
ONCE_FAILED_UNSEEN = [50, 182, 643, 680, 844, 1013, 1426]


@pytest.mark.parametrize("seed", [*range(60), *ONCE_FAILED])
def test_a_job_gets_its_own_time_and_no_more_than_the_leader_allows_for(seed):
    play(seed)


@pytest.mark.parametrize("seed", [*range(30), *ONCE_FAILED_UNSEEN])
def test_and_so_it_does_if_the_adapter_dies_before_it_has_seen_an_event(seed):
    play(seed, unseen=True)
