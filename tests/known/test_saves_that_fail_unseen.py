import time

import pytest

from tests.known.marks import known, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import scan, steps
from tests.runner.test_stuck_saves import gang_whose_save_has_raised

pytestmark = pytest.mark.full


@known("ranks that wait in the program's collective look just like ranks that still write")
def test_a_gang_does_not_stand_still_when_a_save_raises_before_its_collective(yard):  # noqa: F811
    with setting_up():
        _, raising = gang_whose_save_has_raised(yard)
    before = steps(raising)
    time.sleep(10)
    assert scan(raising).exit_code or steps(raising) > before
