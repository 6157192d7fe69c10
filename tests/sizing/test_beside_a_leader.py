import pytest

from tests.sizing.beside_a_leader import usual_and_sudden


@pytest.mark.full
def test_a_plan_is_within_three_percent_of_a_leaders_offer_and_never_over_it(tmp_path):
    usual, sudden = usual_and_sudden(tmp_path / "jobs.csv", seed=1, scale=10)
    assert usual.min() >= 0.97
    assert max(usual.max(), sudden.max()) <= 1
    assert sudden[-1].min() >= 0.97
