"""Saves that are whole, and are not used."""

import pytest

from tests.known.marks import known, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import eventually, scan, snapshot
from tests.runner.test_habits import job, kept, sees_hidden_codes, starts, tell
from tests.runner.test_long_waits import hasten  # noqa: F401
from wattlease.model.ports import SaveError

BODY = """
if sys.argv[1:]:
    while not os.path.exists("up"):
        time.sleep(0.02)
    print("watching", flush=True)
    while not os.path.exists("begun"):
        time.sleep(0.02)
    print("it has begun to save", flush=True)
    Path("noted").touch()
    while os.path.exists(f"/proc/{sys.argv[1]}"):
        time.sleep(0.02)
    time.sleep(1)
    1 / 0
save("up"); wait(); save("begun")
while not os.path.exists("noted"):
    time.sleep(0.02)
save()
"""


@pytest.mark.full
@sees_hidden_codes
@known("a process that has written in the save may be the program, and the other its monitor")
def test_a_save_counts_though_a_sidecar_prints_during_it_and_then_crashes(yard):  # noqa: F811
    spec = job(yard, BODY, "PROGRAM & PROGRAM $! & wait", stop_file="stop")
    with setting_up():
        runner = tell(yard, spec, hold=True, word="watching")
        eventually(lambda: scan(runner).exit_code or scan(runner).held)
    assert runner.snapshot(1)


@pytest.mark.full
@known("its last task looks like a saved file that a resume has unpacked, and its results a log")
def test_a_queue_that_has_deleted_its_last_task_and_added_a_line_has_saved(yard):  # noqa: F811
    body = "os.path.exists('todo') or (os.mkdir('todo'), save('todo/a'), save('todo/b'))"
    body += "\nlisten(); wait(); task = min(Path('todo').iterdir()); task.unlink()"
    body += "\nprint(task.name, file=open('results', 'a'), flush=True)"
    cause = ""
    with setting_up():
        runner = tell(yard, job(yard, body, files=("todo", "results")))
        assert kept(runner, "results") == "a\n" and starts(runner, 2)
        runner.save(2, hold=True)
        try:
            snapshot(runner, 2)
        except SaveError as error:
            cause = str(error)
    assert not cause


ONE_LATE_LOOK = """
import os
from wattlease.runner.unmodified import ProcessTree
poll = ProcessTree.poll
def late_poll(tree):
    if os.path.exists("stop") and tree._code is None:
        os.waitid(os.P_PID, tree.pid, os.WEXITED | os.WNOWAIT)
    return poll(tree)
ProcessTree.poll = late_poll
"""


@pytest.mark.full
@sees_hidden_codes
@known("two ends that are seen in one look have no order")
def test_a_save_counts_though_a_sidecar_crashes_just_after_its_program_ends(yard, hasten):  # noqa: F811
    hasten(ONE_LATE_LOOK)
    body = "if sys.argv[1:]:\n while not os.path.exists('up'): time.sleep(0.02)"
    body += "\n print('watching', flush=True)"
    body += "\n while os.path.exists(f'/proc/{sys.argv[1]}'): time.sleep(0.02)"
    body += "\n 1 / 0\nsave('up'); wait(); save()"
    spec = job(yard, body, "PROGRAM & PROGRAM $! & wait", stop_file="stop")
    with setting_up():
        runner = tell(yard, spec, hold=True, word="watching")
        eventually(lambda: scan(runner).exit_code or scan(runner).held)
    assert runner.snapshot(1)
