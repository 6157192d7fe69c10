import pytest

from tests.control.events.test_mandatory import verdicts_of_a_reserve_called_at_its_start
from tests.known.marks import known, require, setting_up


@pytest.mark.full
@pytest.mark.virtual
@known("a sliced server whose cap is lowered during a firing counts as running for 2 s")
def test_the_site_comes_back_up_in_time_for_a_reserve_to_have_its_baseline():
    with setting_up():
        verdicts = verdicts_of_a_reserve_called_at_its_start()
    require(verdicts in (["kept"], ["unknown"]), verdicts)
    assert verdicts == ["kept"]
