"""An unmodified program that is told to save, writes nothing and exits 0 cannot always be read."""

import pytest

from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import eventually, scan
from tests.runner.test_habits import OLD, job, tell

pytestmark = pytest.mark.full


def is_run_again(runner):
    """False if it is done."""
    try:
        eventually(lambda: scan(runner).exit_code == 0 or runner.log(1).count("ready") > 1)
    except AssertionError as error:
        raise RuntimeError("it was neither run again nor done") from error
    return scan(runner).exit_code is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like one in its last phase")
def test_a_program_that_stops_slowly_before_its_first_save_goes_on(yard):  # noqa: F811
    assert is_run_again(tell(yard, job(yard, f"listen(); {OLD}; wait(); time.sleep(3)")))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like one that obeys")
def test_a_program_that_finishes_in_the_second_of_its_first_order_is_done(yard):  # noqa: F811
    body = f"listen(); {OLD}; wait(); print('result', flush=True); os._exit(0)"
    assert not is_run_again(tell(yard, job(yard, body)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the code says that it has saved")
def test_a_silent_exit_with_the_saved_code_in_mid_save_gives_no_checkpoint(yard):  # noqa: F811
    spec = job(yard, "listen(); wait(); save('a'); sys.exit(1)", files=("a", "b"), saved_codes=(1,))
    runner = tell(yard, spec, hold=True)
    try:
        eventually(lambda: scan(runner).exit_code or scan(runner).held)
    except AssertionError as error:
        raise RuntimeError("it never answered") from error
    assert runner.snapshot(1) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a slow worker")
def test_a_rank_that_finishes_at_its_gangs_first_checkpoint_is_not_run_again(yard):  # noqa: F811
    body = f"listen(); {OLD}; wait(); time.sleep(5) if rank else save()"
    gang = tell(yard, job(yard, body, servers=2))
    try:
        eventually(lambda: gang[0].log(1).count("ready") > 1)
    except AssertionError as error:
        raise RuntimeError("the rank that saved was not resumed") from error
    (yard.work("a") / "stop").touch()
    (yard.work("b") / "stop").touch()
    try:
        eventually(lambda: scan(gang[1]).exit_code is not None)
    except AssertionError as error:
        raise RuntimeError("it never ended") from error
    assert gang[1].log(1).count("ready") == 1
