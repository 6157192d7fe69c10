import time

import pytest

from tests.known.marks import known, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import eventually, scan, steps
from tests.runner.test_habits import job, tell
from tests.runner.test_stuck_saves import gang_whose_save_has_raised

pytestmark = pytest.mark.full


@known("a rank that fails before it writes a byte looks just like a worker with no state")
def test_a_gang_whose_first_save_raises_on_one_rank_has_no_checkpoint(yard):  # noqa: F811
    with setting_up():
        _, failing = tell(yard, job(yard, "listen(); wait(); rank and 1 / 0; save()", servers=2))
        eventually(lambda: scan(failing).exit_code or failing.snapshot(1))
    assert scan(failing).exit_code


@known("ranks that wait in the program's collective look just like ranks that still write")
def test_a_gang_does_not_stand_still_when_a_save_raises_before_its_collective(yard):  # noqa: F811
    with setting_up():
        _, raising = gang_whose_save_has_raised(yard)
    before = steps(raising)
    time.sleep(10)
    assert scan(raising).exit_code or steps(raising) > before
