import pytest

from tests.known.marks import known, setting_up
from tests.runner.conftest import hasten, yard  # noqa: F401
from tests.runner.harness import refusal, scan
from tests.runner.test_habits import MATURE, job, tell

pytestmark = pytest.mark.full


@known("until it is told, a handler that only exits looks just like one that saves")
@pytest.mark.parametrize(
    ("body", "signal"),
    [("listen(); wait()", "USR1"), ("wait()", "INT")],
    ids=["the program's own", "its runtime's"],
)
def test_a_program_whose_handler_does_not_save_loses_no_work(yard, hasten, body, signal):  # noqa: F811
    hasten(MATURE)
    with setting_up():
        runner = tell(yard, job(yard, body, signal=signal))
        refusal(runner, 1)
    assert not scan(runner).went_back
