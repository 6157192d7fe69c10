"""A signal that comes before a wrapper has its program."""

import time

import pytest

from tests.known.marks import known, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.test_habits import ALL, job, starts, tell


@pytest.mark.full
@known("for 10 minutes, a program that begins a log looks like a compressor at work on the save")
def test_a_missed_signal_is_sent_again_at_once_though_the_program_has_begun_a_log(yard):  # noqa: F811
    setup = "trap 'kill -USR1 $p; t=1' USR1; echo loading; until [ $t ]; do sleep 0.02; done"
    wrapper, body = f"{setup}; PROGRAM & p=$!; wait $p", "save('log'); listen(); wait(); save()"
    with setting_up():
        starts(tell(yard, job(yard, body, wrapper, ALL), word="loading"), 1)
    time.sleep(2)
    assert (yard.work() / "state").exists()
